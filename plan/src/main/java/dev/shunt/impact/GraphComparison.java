package dev.shunt.impact;

import com.github.difflib.DiffUtils;
import com.github.difflib.UnifiedDiffUtils;
import dev.shunt.change.Impact;
import dev.shunt.change.Impact.Columns;
import dev.shunt.change.Impact.Effect;
import dev.shunt.change.Lineage;
import dev.shunt.change.Lineage.Origin;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Catalog;
import dev.shunt.impact.Outline.Entry;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.explain.Classifier;
import dev.shunt.planner.normalize.GraphNormalizer;
import dev.shunt.planner.tables.PeriodChanges;
import dev.shunt.sql.GraphReader;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares two versions of a graph. The planner's normal form says whether a column may differ, so a rewording changes
 * nothing below it; lineage then says by which of the inputs' columns the difference arrived.
 */
public final class GraphComparison {
    private static final int LINES_OF_CONTEXT = 2;
    private static final int LINES_OF_FILE_NAMES = 2;

    private final Catalog live;
    private final Catalog next;
    private final Outline before;
    private final Outline after;
    private final Map<String, Effect> effects = new LinkedHashMap<>();

    private GraphComparison(GraphVersion live, GraphVersion next) {
        this.live = live.catalog();
        this.next = next.catalog();
        var reader = new GraphReader();
        var normalizer = new GraphNormalizer();
        before = new Outline(live, reader, normalizer);
        after = new Outline(next, reader, normalizer);
    }

    public static Impact of(GraphVersion live, Plan plan) {
        return new GraphComparison(live, plan.next())
                .impact(plan.tables().stream()
                        .collect(Collectors.toMap(TableChange::name, line -> line, GraphComparison::ofWhatStays)));
    }

    /** A renamed table may take the name of a view that is dropped, and a view that of a table. */
    private static TableChange ofWhatStays(TableChange one, TableChange other) {
        return one.action() == TableChange.Action.DROP ? other : one;
    }

    /** What the plan does not list, the planner has proved to be as it was. */
    private Impact impact(Map<String, TableChange> listed) {
        Stream.of(after.names(), before.names(), new TreeSet<>(listed.keySet()))
                .flatMap(Collection::stream)
                .distinct()
                .filter(listed::containsKey)
                .forEach(name -> effects.put(name, effectOn(listed.get(name))));
        Set<String> reached = editedAndBelow();
        int untouched =
                (int) reached.stream().filter(view -> !listed.containsKey(view)).count();
        return new Impact(List.copyOf(effects.values()), reached.size(), untouched, Optional.empty());
    }

    private Set<String> editedAndBelow() {
        var reached = new HashSet<String>();
        for (String name : after.names()) {
            Lineage.Relation relation = after.entry(name).orElseThrow().lineage();
            boolean edited =
                    effects.containsKey(name) && !effects.get(name).diff().isEmpty();
            if (relation.view() && (edited || relation.inputs().stream().anyMatch(reached::contains))) {
                reached.add(name);
            }
        }
        return reached;
    }

    private Effect effectOn(TableChange line) {
        String name = line.name();
        Optional<Entry> old = before.entry(formerName(name));
        Optional<Entry> now = after.entry(name);
        List<String> diff = diff(old, now);
        if (old.isEmpty() || now.isEmpty() || Classifier.provedTheSame(line)) {
            return new Effect(name, diff, old.isEmpty() != now.isEmpty(), Columns.SAME, List.of(), List.of());
        }
        return compare(old.get(), now.get(), diff);
    }

    private String formerName(String name) {
        return Optional.ofNullable(next.tables().get(name))
                .flatMap(live::counterpartOf)
                .map(old -> old.definition().name())
                .orElse(name);
    }

    private Effect compare(Entry old, Entry now, List<String> diff) {
        Lineage.Relation lineage = now.lineage();
        boolean otherRows = !old.rows().equals(now.rows()) || losesRowsByAge(lineage.name());
        List<String> changed = now.columns().keySet().stream()
                .filter(column -> !otherRows
                        && old.columns().containsKey(column)
                        && !old.columns().get(column).equals(now.columns().get(column)))
                .toList();
        var columns = new Columns(onlyIn(now, old), onlyIn(old, now), changed);
        Stream<Origin> used = lineage.columns().stream().flatMap(column -> column.from().stream());
        List<Origin> through = Stream.concat(used, lineage.rowsFrom().stream())
                .filter(origin -> differs(origin) && (otherRows || !changed.isEmpty() || diff.isEmpty()))
                .distinct()
                .sorted()
                .toList();
        List<String> throughRowsOf = lineage.inputs().stream()
                .filter(input -> before.entry(input).isPresent()
                        && effects.containsKey(input)
                        && effects.get(input).otherRows())
                .distinct()
                .toList();
        return new Effect(lineage.name(), diff, otherRows, columns, through, throughRowsOf);
    }

    private boolean losesRowsByAge(String name) {
        return Optional.ofNullable(next.tables().get(name))
                .flatMap(table -> live.counterpartOf(table).flatMap(old -> PeriodChanges.lossBetween(old, table)))
                .isPresent();
    }

    private boolean differs(Origin origin) {
        Effect effect = effects.get(origin.relation());
        return effect != null
                && (effect.columns().changed().contains(origin.column())
                        || effect.columns().added().contains(origin.column()));
    }

    private static List<String> onlyIn(Entry one, Entry other) {
        return one.columns().keySet().stream()
                .filter(column -> !other.columns().containsKey(column))
                .toList();
    }

    private static List<String> diff(Optional<Entry> old, Optional<Entry> now) {
        List<String> from = lines(old);
        return UnifiedDiffUtils.generateUnifiedDiff("", "", from, DiffUtils.diff(from, lines(now)), LINES_OF_CONTEXT)
                .stream()
                .skip(LINES_OF_FILE_NAMES)
                .toList();
    }

    private static List<String> lines(Optional<Entry> entry) {
        return entry.stream().flatMap(each -> each.lineage().sql().lines()).toList();
    }
}
