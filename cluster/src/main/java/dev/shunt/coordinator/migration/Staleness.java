package dev.shunt.coordinator.migration;

import dev.shunt.admin.Expectation;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.TableChange;
import dev.shunt.ledger.Journal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says why a plan that a user has seen is no longer the one that would run. */
final class Staleness {
    private static final String ADVICE = "\nNothing was changed. Plan again.";

    private Staleness() {}

    static Optional<String> ofGraph(Expectation expected, Journal journal) {
        long live = journal.live().number();
        boolean sameDefinitions =
                Expectation.fingerprintOf(journal.live().sources()).equals(expected.fingerprint());
        if (live == expected.version() && sameDefinitions) {
            return Optional.empty();
        }
        String since = LaterEdits.since(expected.version(), journal).stream()
                .map(Staleness::describe)
                .collect(Collectors.joining());
        // The way back from a rebuild makes a version, and edits nothing.
        return Optional.of(
                since.isEmpty() && !(sameDefinitions && live > expected.version())
                        ? "The plan was made for a graph that is not this cluster's." + ADVICE
                        : "The plan was made for version %d, and version %d is live now.%s%s"
                                .formatted(expected.version(), live, since, ADVICE));
    }

    /** The same version gives another plan once the state that it retained has been freed. */
    static Optional<String> ofPlan(Expectation expected, List<TableChange> now) {
        if (expected.tables().equals(now)) {
            return Optional.empty();
        }
        return Optional.of(Stream.concat(onlyIn(expected.tables(), now, "was"), onlyIn(now, expected.tables(), "now"))
                .collect(Collectors.joining("", "The same change would be carried out differently now.", ADVICE)));
    }

    /** Whoever agrees to queue knows that the plan is made again. It may then differ, but not edit more or cost a class more. */
    static Optional<String> afterWaiting(Expectation expected, List<TableChange> now) {
        boolean covered =
                now.stream().allMatch(table -> expected.tables().stream().anyMatch(seen -> covers(seen, table)));
        return covered ? Optional.empty() : ofPlan(expected, now);
    }

    private static boolean covers(TableChange seen, TableChange now) {
        return seen.changeClass().compareTo(now.changeClass()) >= 0
                && (now.action() == TableChange.Action.DOWNSTREAM
                        || (seen.name().equals(now.name()) && seen.action() == now.action()));
    }

    private static Stream<String> onlyIn(List<TableChange> one, List<TableChange> other, String when) {
        return one.stream()
                .filter(table -> !other.contains(table))
                .map(table ->
                        "\n  %s %s %s: %s".formatted(table.name(), when, lower(table.changeClass()), table.reason()));
    }

    private static String describe(MigrationReport report) {
        return report.tables().stream()
                .filter(table -> table.action() != TableChange.Action.DOWNSTREAM)
                .map(table -> lower(table.action()) + " " + table.name())
                .collect(Collectors.joining(
                        ", ", "\n  Migration %d by %s: ".formatted(report.id(), report.author()), ""));
    }

    private static String lower(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
