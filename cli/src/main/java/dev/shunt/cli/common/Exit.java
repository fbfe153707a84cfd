package dev.shunt.cli.common;

import dev.shunt.admin.Problem;
import dev.shunt.change.MigrationReport;

/** The exit codes that scripts may rely on. */
public final class Exit {
    public static final int DONE = 0;
    public static final int BAD_INPUT = 1;
    public static final int CHANGES_PLANNED = 2;
    public static final int REFUSED = 3;
    public static final int ROLLED_BACK = 4;
    public static final int UNREACHABLE = 5;
    public static final int WRONG_ANSWER = 6;
    public static final int UNDECIDED = 7;

    private Exit() {}

    public static int of(Problem problem) {
        return switch (problem.kind()) {
            case BAD_INPUT -> BAD_INPUT;
            case REFUSED -> REFUSED;
        };
    }

    /** For a migration that is held, or has ended. */
    public static int of(MigrationReport migration) {
        return switch (migration.phase()) {
            case ROLLED_BACK -> ROLLED_BACK;
            case REFUSED -> REFUSED;
            case DONE, HELD -> DONE;
            case QUEUED, FILLING, SWAPPING, ROLLING_BACK ->
                throw new IllegalArgumentException("Migration " + migration.id() + " is still under way.");
        };
    }
}
