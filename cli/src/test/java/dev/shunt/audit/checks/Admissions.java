package dev.shunt.audit.checks;

import static dev.shunt.audit.checks.Violation.Promise.ADMITTED_MEANS_FINISHED;
import static dev.shunt.audit.checks.Violation.Promise.COMMANDS;
import static dev.shunt.audit.checks.Violation.Promise.REFUSED_MEANS_UNCHANGED;

import dev.shunt.audit.history.EndedMigrations;
import dev.shunt.audit.history.Event.Command;
import dev.shunt.audit.history.Event.Migration;
import dev.shunt.audit.history.Event.Migration.Kind;
import dev.shunt.audit.history.History;

/** Whether a refusal came before anything began, and a rebuild that began and that nobody cancelled ran to its end. */
record Admissions(History history, Findings findings) {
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
            boolean onlyWaited = begun == 1 && wasRefusedInTheQueue(migration);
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

    /** A change that must wait, as for a large load, gets its number at once, and is judged when its turn comes. */
    private boolean wasRefusedInTheQueue(Migration migration) {
        boolean mayWait = migration.kind() != Kind.BLOCKED && migration.kind() != Kind.RACE;
        return mayWait && new EndedMigrations(history).wasRefusedInTheQueue(migration.newestAfter());
    }
}
