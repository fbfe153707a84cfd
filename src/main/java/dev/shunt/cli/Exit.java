package dev.shunt.cli;

import dev.shunt.admin.Protocol;

/** The exit codes that scripts may rely on. */
final class Exit {
    static final int DONE = 0;
    static final int BAD_INPUT = 1;
    static final int CHANGES_PLANNED = 2;
    static final int REFUSED = 3;
    static final int ROLLED_BACK = 4;
    static final int UNREACHABLE = 5;
    static final int WRONG_ANSWER = 6;
    static final int UNDECIDED = 7;

    private Exit() {}

    static int of(Protocol.Problem problem) {
        return switch (problem.kind()) {
            case BAD_INPUT -> BAD_INPUT;
            case REFUSED -> REFUSED;
        };
    }
}
