package dev.shunt.audit.checks;

import static dev.shunt.audit.checks.Violation.Promise.ADMITTED_MEANS_FINISHED;
import static dev.shunt.audit.checks.Violation.Promise.COMMANDS;
import static dev.shunt.audit.checks.Violation.Promise.REFUSED_MEANS_UNCHANGED;

import dev.shunt.audit.history.Call.Outcome;
import dev.shunt.audit.history.EndedMigrations;
import dev.shunt.audit.history.Event.Command;
import dev.shunt.audit.history.Event.Migration;
import dev.shunt.audit.history.Event.Migration.Kind;
import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.Event.Write;
import dev.shunt.audit.history.History;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Whether a refusal came before anything began, and a rebuild that began and that nobody cancelled ran to its end. */
record Admissions(History history, Findings findings) {
    private static final Set<Kind> REBUILDS = Set.of(Kind.REBUILD, Kind.CANCELLED_REBUILD, Kind.OVER_BUDGET);

    void check() {
        Migration before = null;
        for (Migration migration : history.all(Migration.class)) {
            if (before != null) {
                check(before, migration);
            }
            before = migration;
        }
    }

    private void check(Migration before, Migration migration) {
        Command command = migration.commands().getFirst();
        long begun = migration.newestAfter() - before.newestAfter();
        if (migration.commands().stream().allMatch(it -> it.exit() == Command.REFUSED)) {
            boolean onlyWaited = begun > 0 && begun <= command.runs() && wasRefusedInTheQueue(before, migration);
            if ((begun != 0 && !onlyWaited) || migration.liveAfter() != before.liveAfter()) {
                findings.add(REFUSED_MEANS_UNCHANGED, begun + " migrations began for " + migration);
            }
        } else if (migration.kind() == Kind.REBUILD
                && (begun != 1 || migration.liveAfter() != command.graph().edition())) {
            findings.add(ADMITTED_MEANS_FINISHED, begun + " migrations began for " + migration);
        }
        if (migration.kind() == Kind.OVER_BUDGET
                && !command.touchedNoRow()
                && !command.output().contains("would be admitted with --")) {
            findings.add(COMMANDS, "the refusal names no limit that would be admitted: " + command);
        }
    }

    /** A rebuild that meets a large load gets its number at once, and is judged when its turn comes. */
    private boolean wasRefusedInTheQueue(Migration before, Migration migration) {
        return REBUILDS.contains(migration.kind())
                && metACopy(migration.commands().getFirst())
                && LongStream.rangeClosed(before.newestAfter() + 1, migration.newestAfter())
                        .allMatch(new EndedMigrations(history)::wasRefusedInTheQueue);
    }

    /** Whether a COPY was under way: one that was committed, and that no read had seen when the command began. */
    private boolean metACopy(Command command) {
        List<Point> points = history.snapshots().stream().map(Read::point).toList();
        return history.all(Write.class).stream()
                .filter(write -> write.copies() && write.call().outcome() != Outcome.FAILED)
                .filter(write -> write.call().start() < command.end())
                .flatMap(write -> points.stream()
                        .filter(point -> point.head(write.lane()) >= write.seq())
                        .map(Point::seenAt)
                        .min(Long::compare)
                        .stream())
                .anyMatch(firstSeen -> firstSeen >= command.start());
    }
}
