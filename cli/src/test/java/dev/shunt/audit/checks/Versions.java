package dev.shunt.audit.checks;

import static dev.shunt.audit.checks.Violation.Promise.COMMANDS;
import static dev.shunt.audit.checks.Violation.Promise.NEVER_BACKWARDS;
import static dev.shunt.audit.checks.Violation.Promise.ONE_POINT_AND_ONE_VERSION;

import dev.shunt.audit.history.Event.Command;
import dev.shunt.audit.history.Event.Migration;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.History;
import dev.shunt.audit.model.Graph;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Whether commands ended as they should, and reads saw just those versions that succeeded, in order and in time. */
final class Versions {
    private final History history;
    private final Findings findings;
    private final List<Command> succeeded = new ArrayList<>();

    Versions(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
    }

    /** Gives every graph that was asked for, by its edition. */
    Map<Integer, Graph> check() {
        var editions = new HashMap<Integer, Graph>();
        for (Migration migration : history.all(Migration.class)) {
            migration.commands().forEach(command -> editions.put(command.graph().edition(), command.graph()));
            checkExits(migration);
            migration.commands().stream()
                    .filter(command -> command.exit() == 0 && migration.kind() != Migration.Kind.HOLD)
                    .sorted(Comparator.comparing(command -> command.graph().edition() == migration.liveAfter()))
                    .forEach(succeeded::add);
        }
        checkReads();
        return editions;
    }

    private void checkExits(Migration migration) {
        Set<Integer> allowed = switch (migration.kind()) {
            case APPLY, REVERT, ATTACH, HOLD, PROMOTE, DISCARD -> Set.of(0);
            case CANCEL -> Set.of(0, 4);
            case CANCELLED_REBUILD -> Set.of(0, 3, 4);
            case RACE, REBUILD -> Set.of(0, 3);
            case FAILING_ROW -> Set.of(4);
            case OVER_BUDGET -> migration.commands().getFirst().touchedNoRow() ? Set.of(0) : Set.of(3);
            case DATA_LOSS, BLOCKED -> Set.of(3);
            case BAD_INPUT -> Set.of(1);
        };
        for (Command command : migration.commands()) {
            if (!allowed.contains(command.exit())) {
                findings.add(COMMANDS, migration.kind() + " should exit with one of " + allowed + ": " + command);
            } else if (migration.kind() == Migration.Kind.FAILING_ROW
                    && !command.output().contains("(" + Graph.AWKWARD_ORDER.id())) {
                findings.add(COMMANDS, "the failing row is not named: " + command);
            } else if (migration.kind() == Migration.Kind.RACE
                    && command.exit() == 3
                    && !command.output().contains(" is running")) {
                findings.add(COMMANDS, "the second apply was not told whose is running: " + command);
            }
        }
        if (migration.kind() == Migration.Kind.RACE
                && migration.commands().stream().noneMatch(command -> command.exit() == 0)) {
            findings.add(COMMANDS, "of two applies neither ran: " + migration);
        }
    }

    /** A revert repeats an edition, so each read is given the earliest version that it can have seen. */
    private void checkReads() {
        var newestByTime = new TreeMap<Long, Integer>(Map.of(-1L, 0));
        var reads = history.snapshots().stream()
                .sorted(Comparator.comparingLong(read -> read.point().seenAt()))
                .toList();
        for (Read read : reads) {
            int seenByOthers = newestByTime.lowerEntry(read.call().start()).getValue();
            int[] possible = IntStream.range(0, succeeded.size())
                    .filter(version -> canHaveSeen(read, version))
                    .toArray();
            int version = IntStream.of(possible)
                    .filter(it -> it >= seenByOthers)
                    .findFirst()
                    .orElse(-1);
            if (version < 0) {
                findings.add(
                        possible.length == 0 ? ONE_POINT_AND_ONE_VERSION : NEVER_BACKWARDS,
                        "the read " + read.call() + " saw edition "
                                + read.point().edition() + ", which was not live");
            } else if (version > newestByTime.lastEntry().getValue()) {
                newestByTime.put(read.point().seenAt(), version);
            }
        }
    }

    private boolean canHaveSeen(Read read, int version) {
        Command command = succeeded.get(version);
        return command.graph().edition() == read.point().edition()
                && command.start() <= read.point().seenAt()
                && (version + 1 == succeeded.size()
                        || read.call().start() <= succeeded.get(version + 1).end());
    }
}
