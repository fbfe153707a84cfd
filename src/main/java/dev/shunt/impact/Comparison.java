package dev.shunt.impact;

import com.github.difflib.DiffUtils;
import com.github.difflib.UnifiedDiffUtils;
import dev.shunt.admin.Impact;
import dev.shunt.admin.Impact.Columns;
import dev.shunt.admin.Impact.Effect;
import dev.shunt.admin.Lineage;
import dev.shunt.admin.Lineage.Origin;
import dev.shunt.impact.Outline.Entry;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Compares two versions of a graph. The planner's normal form says whether a column may differ, so a rewording changes
 * nothing below it; lineage then says by which of the inputs' columns the difference arrived.
 */
public final class Comparison {
    private static final int LINES_OF_CONTEXT = 2;
    private static final int LINES_OF_FILE_NAMES = 2;

    private final Outline before;
    private final Outline after;
    private final Map<String, Effect> effects = new LinkedHashMap<>();
    private final Set<String> reached = new HashSet<>();

    private Comparison(Outline before, Outline after) {
        this.before = before;
        this.after = after;
    }

    public static Impact of(GraphVersion live, Plan plan) {
        return new Comparison(new Outline(live), new Outline(plan.next())).impact(plan);
    }

    private Impact impact(Plan plan) {
        Stream.concat(after.names().stream(), before.names().stream())
                .distinct()
                .forEach(name -> effectOn(name).ifPresent(effect -> effects.put(name, effect)));
        var untouched = new HashSet<>(reached);
        plan.tables().forEach(table -> untouched.remove(table.name()));
        return new Impact(List.copyOf(effects.values()), reached.size(), untouched.size(), Optional.empty());
    }

    private Optional<Effect> effectOn(String name) {
        Optional<Entry> old = before.entry(name);
        Optional<Entry> now = after.entry(name);
        List<String> diff = diff(old, now);
        now.map(Entry::lineage)
                .filter(view -> view.view()
                        && (!diff.isEmpty() || view.inputs().stream().anyMatch(reached::contains)))
                .ifPresent(_ -> reached.add(name));
        if (old.isEmpty() || now.isEmpty()) {
            return Optional.of(new Effect(name, diff, true, Columns.SAME, List.of(), List.of()));
        }
        return Optional.of(compare(old.get(), now.get(), diff))
                .filter(effect -> !diff.isEmpty()
                        || effect.otherRows()
                        || !effect.columns().equals(Columns.SAME));
    }

    private Effect compare(Entry old, Entry now, List<String> diff) {
        Lineage.Relation lineage = now.lineage();
        boolean otherRows = !old.rows().equals(now.rows());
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
