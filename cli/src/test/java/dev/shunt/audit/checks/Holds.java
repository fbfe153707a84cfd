package dev.shunt.audit.checks;

import static dev.shunt.audit.checks.Violation.Promise.HELD_VERSION;

import dev.shunt.audit.history.Event.Command;
import dev.shunt.audit.history.Event.HeldRead;
import dev.shunt.audit.history.Event.Migration.Kind;
import dev.shunt.audit.history.History;
import java.util.List;

/**
 * Whether the schema {@code held} showed the version last held, at the live one's point. {@link Contents} checks its rows,
 * {@link Versions} that it was not live before a promote, and {@link Errors} that no fault made it vanish.
 */
record Holds(History history, Findings findings) {
    void check() {
        List<Command> holds = history.commands(Kind.HOLD);
        for (HeldRead read : history.all(HeldRead.class)) {
            int held = holds.stream()
                    .filter(hold -> hold.start() < read.call().start())
                    .mapToInt(hold -> hold.graph().edition())
                    .max()
                    .orElse(-1);
            if (read.point().edition() != held
                    || !read.point().heads().equals(read.live().heads())) {
                findings.add(
                        HELD_VERSION,
                        "the read %s found %s held beside %s, while edition %d was held"
                                .formatted(read.call(), read.point(), read.live(), held));
            }
        }
    }
}
