package dev.shunt.audit.checks;

import static dev.shunt.audit.checks.Violation.Promise.STOPPED_VIEWS;

import dev.shunt.audit.history.EndedMigrations;
import dev.shunt.audit.history.Event.Command;
import dev.shunt.audit.history.Event.Migration;
import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.Event.StoppedRead;
import dev.shunt.audit.history.History;
import dev.shunt.audit.model.Probe;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Whether only the views of a running rebuild stood still, at the last point before it began. {@link Contents} checks
 * their rows, and so also finds a view that stands still without a warning.
 */
final class StoppedViews {
    private final History history;
    private final Lanes lanes;
    private final Findings findings;
    private final List<Command> rebuilds;
    private final List<Read> reads;
    private final EndedMigrations ended;
    private final Map<Long, Point> pointsByName = new HashMap<>();
    private final Map<Command, StoppedRead> firstByRebuild = new HashMap<>();

    StoppedViews(History history, Lanes lanes, Findings findings) {
        this.history = history;
        this.lanes = lanes;
        this.findings = findings;
        rebuilds = history.admittedRebuilds();
        reads = history.snapshots();
        ended = new EndedMigrations(history);
    }

    void check() {
        for (StoppedRead read : history.all(StoppedRead.class)) {
            checkPoint(read);
            List<Command> running = rebuilds.stream()
                    .filter(it ->
                            it.start() <= read.fresh().seenAt() && read.call().start() <= it.end())
                    .toList();
            if (running.isEmpty()) {
                add(read, "was warned while no rebuild ran");
            } else if (running.size() == 1) {
                checkAgainst(running.getFirst(), read);
            }
        }
    }

    private void checkPoint(StoppedRead read) {
        if (read.point().edition() != read.fresh().edition() || !read.fresh().includes(read.point())) {
            add(read, "found stopped views at " + read.point() + " and fresh ones at " + read.fresh());
        }
        if (read.named().size() != 1) {
            add(read, "was told of several points, " + read.named());
        }
        for (long name : read.named()) {
            if (!pointsByName
                    .computeIfAbsent(name, _ -> read.point())
                    .heads()
                    .equals(read.point().heads())) {
                add(read, "found other writes at point " + name + " than an earlier read");
            }
        }
    }

    private void checkAgainst(Command rebuild, StoppedRead read) {
        for (Probe probe : read.answers().keySet()) {
            if (!listsAsStopped(rebuild, probe.relation())) {
                add(read, "was warned of " + probe + ", which is not listed as a rebuild in " + rebuild);
            }
        }
        StoppedRead first = firstByRebuild.computeIfAbsent(rebuild, _ -> read);
        if (rebuild.runs() == 1 && !first.named().equals(read.named())) {
            add(read, "was told of " + read.named() + ", and an earlier read of " + first.named());
        }
        lanes.oldestMissing(read.point())
                .filter(missing -> missing.call().end() < rebuild.start())
                .ifPresent(missing -> add(read, "lacks " + Lanes.describe(missing) + ", from before the rebuild"));
        seenFurtherBefore(read).ifPresent(earlier -> add(read, "saw less than the one " + earlier.call()));
    }

    /** An earlier read in which the same views were fresh, at a point that the stopped ones lack. */
    private Optional<Read> seenFurtherBefore(StoppedRead read) {
        return reads.stream()
                .filter(earlier -> earlier.call().end() < read.call().start())
                .filter(earlier -> read.answers().keySet().stream().anyMatch(earlier.answers()::containsKey))
                .filter(earlier -> !read.point().includes(earlier.point()))
                .findFirst();
    }

    /** A view below a rebuilt one keeps the class of its own work, and its reason says that it stops. */
    private boolean listsAsStopped(Command rebuild, String view) {
        return Pattern.compile("\"name\":\"" + view + "\",[^}]*(\"class\":\"rebuild\"|it stops meanwhile)")
                .matcher(planOf(rebuild))
                .find();
    }

    /** A command that is run again after its migration has ended finds nothing to change, so the history has its plan. */
    private String planOf(Command rebuild) {
        if (rebuild.runs() == 1 || rebuild.exit() != 0 || !rebuild.output().contains("\"tables\":[]")) {
            return rebuild.output();
        }
        return history.all(Migration.class).stream()
                .filter(migration -> migration.commands().contains(rebuild))
                .findFirst()
                .flatMap(migration -> ended.report(migration.newestAfter()))
                .orElse("");
    }

    private void add(StoppedRead read, String evidence) {
        findings.add(STOPPED_VIEWS, "the read " + read.call() + " " + evidence);
    }
}
