package dev.shunt.planner.tables;

import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.dataflow.Catalog.Writable;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Refusal;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells which rows a change of a table's retention loses. {@link TotalsChanges} tells what its totals do. */
public final class PeriodChanges {
    private PeriodChanges() {}

    /** Completes "... would lose data", if the table would from now on lose what it has kept so far. */
    public static Optional<String> lossBetween(Writable before, Writable after) {
        String name = after.definition().name();
        Optional<Expiry> earlier = before.definition().expiry();
        return after.definition().expiry().flatMap(next -> {
            if (earlier.isEmpty()) {
                return Optional.of("Giving %s a retention".formatted(name));
            } else if (!isSameTime(before, after)) {
                return Optional.of("Expiring the rows of %s by another column or time zone".formatted(name));
            }
            return Optional.of("Shortening the retention of %s".formatted(name))
                    .filter(_ -> next.mayBeShorterThan(earlier.get()));
        });
    }

    /** Warnings for a plan from this version. */
    public static List<String> inWords(GraphVersion live, Plan plan) {
        return inWords(live, plan, Map.of());
    }

    /** @param counts by table, a sentence on how many rows it loses */
    public static List<String> inWords(GraphVersion live, Plan plan, Map<String, String> counts) {
        GraphVersion next = plan.next();
        var sentences = new ArrayList<String>();
        new TreeMap<>(next.catalog().tables())
                .forEach((name, table) -> table.definition().expiry().ifPresent(expiry -> {
                    Optional<Writable> before = live.catalog().counterpartOf(table);
                    List<String> views = viewsOver(name, next);
                    if (before.flatMap(old -> lossBetween(old, table)).isPresent() || takesFromOthers(name, plan)) {
                        sentences.add(lossIn(table.definition(), views)
                                + (counts.containsKey(name) ? " " + counts.get(name) : ""));
                    }
                    before.flatMap(old -> old.definition().expiry()).ifPresent(earlier -> {
                        List<String> lacking = Stream.concat(
                                        views.stream().filter(view -> isNewOrOther(view, live, next)),
                                        TotalsChanges.addedTo(before.get(), table, live.catalog(), next.catalog())
                                                .stream())
                                .toList();
                        if (!lacking.isEmpty()) {
                            sentences.add("%s cannot have the rows of %s that have expired, which keeps them for %s%s."
                                    .formatted(
                                            String.join(", ", lacking),
                                            name,
                                            earlier.periodInWords(),
                                            earlier.rollups().isEmpty()
                                                    ? ""
                                                    : ". What is left of those is in " + namesOf(earlier)));
                        }
                    });
                }));
        TotalsChanges.between(live.catalog(), next.catalog())
                .forEach(loss -> sentences.add("%s loses data: %s.".formatted(loss.change(), loss.effect())));
        return sentences;
    }

    private static boolean takesFromOthers(String table, Plan plan) {
        return plan.tables().stream()
                .filter(change -> change.name().equals(table))
                .flatMap(change -> change.readsFrom().stream())
                .anyMatch(Predicate.not(table::equals));
    }

    private static String lossIn(TableDefinition table, List<String> views) {
        Expiry expiry = table.expiry().orElseThrow();
        return "%s will lose for good %s%s. %s"
                .formatted(
                        table.name(),
                        dueRowsOf(table),
                        views.isEmpty() ? "" : ", and so will " + String.join(", ", views),
                        expiry.rollups().isEmpty()
                                ? "No totals are kept of them."
                                : "They are added to " + namesOf(expiry) + ".");
    }

    private static String namesOf(Expiry expiry) {
        return expiry.rollups().stream().map(Expiry.Rollup::table).collect(Collectors.joining(", "));
    }

    private static boolean isNewOrOther(String view, GraphVersion live, GraphVersion next) {
        ViewDigest before = live.views().get(view);
        return before == null || !before.text().equals(next.views().get(view).text());
    }

    private static List<String> viewsOver(String table, GraphVersion version) {
        var found = new TreeSet<>(Set.of(table));
        for (int known = 0; known < found.size(); ) {
            known = found.size();
            version.views().forEach((view, digest) -> {
                if (digest.inputs().stream().anyMatch(found::contains)) {
                    found.add(view);
                }
            });
        }
        return found.stream()
                .filter(name -> !name.equals(table) && !version.catalog().isIndex(name))
                .toList();
    }

    private static boolean isSameTime(Writable before, Writable after) {
        ColumnDefinition old = timeOf(before.definition());
        ColumnDefinition next = timeOf(after.definition());
        boolean areInstants =
                old.type().kind() == Type.Kind.TIMESTAMPTZ && next.type().kind() == Type.Kind.TIMESTAMPTZ;
        return hasSameColumn(before, after)
                && old.type().kind() == next.type().kind()
                && (areInstants
                        || before.definition()
                                .expiry()
                                .map(Expiry::zone)
                                .equals(after.definition().expiry().map(Expiry::zone)));
    }

    /** For two versions of a table that both have a retention: whether its rows expire by the same column, whatever its name and type. */
    public static boolean hasSameColumn(Writable before, Writable after) {
        return columnIn(
                        after,
                        before,
                        before.definition().expiry().orElseThrow().column())
                == after.definition().expiry().orElseThrow().column();
    }

    /** Where one version of a table has this column of another, or -1. A column keeps its first slot, or if the table is copied, its name. */
    static int columnIn(Writable version, Writable other, int column) {
        String name = other.definition().columns().get(column).name();
        Optional<String> there = version.store().id().equals(other.store().id())
                ? other.namesByFirstSlot().entrySet().stream()
                        .filter(slot -> slot.getValue().equals(name))
                        .findFirst()
                        .map(slot -> version.namesByFirstSlot().get(slot.getKey()))
                : Optional.of(name);
        return there.map(version.definition().columns().stream()
                        .map(ColumnDefinition::name)
                        .toList()::indexOf)
                .orElse(-1);
    }

    private static ColumnDefinition timeOf(TableDefinition table) {
        return table.columns().get(table.expiry().orElseThrow().column());
    }

    static void permit(Writable before, Writable after, boolean allowDataLoss) {
        lossBetween(before, after).filter(_ -> !allowDataLoss).ifPresent(change -> {
            throw refusal(change, after.definition());
        });
    }

    private static Refusal refusal(String change, TableDefinition table) {
        return new Refusal(
                "%s would lose data: %s. To see the views that lose it too, and to go on, pass --allow-data-loss."
                        .formatted(change, dueRowsOf(table)));
    }

    private static String dueRowsOf(TableDefinition table) {
        return "its rows WHERE %s < now() - INTERVAL '%s'"
                .formatted(timeOf(table).name(), table.expiry().orElseThrow().periodInWords());
    }

    /** For the plan's line, if the retention changes. */
    static Optional<String> reason(Writable before, Writable after) {
        Optional<Expiry> next = after.definition().expiry();
        return Optional.of(next.map(expiry -> "it keeps rows for %s%s"
                                .formatted(
                                        expiry.periodInWords(),
                                        expiry.rollups().isEmpty() ? "" : ", and then adds them to " + namesOf(expiry)))
                        .orElse("it keeps rows for good"))
                .filter(_ -> !next.equals(before.definition().expiry()));
    }
}
