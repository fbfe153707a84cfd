package dev.shunt.operator.group;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Totals;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.Replacements;
import dev.shunt.operator.group.GroupParts.Part;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** The old and the new row of each group that some additions touch in a column that is read. */
final class GroupChanges {
    private final GroupParts parts;
    private final GroupColumns columns;
    private final Map<String, Trace> before;
    private final Map<String, Trace> added;
    private final Map<String, Trace> after;
    private final NewExtremes extremes;
    private final WorkContext work;
    private final List<Part> touched = new ArrayList<>();

    GroupChanges(
            GroupParts parts,
            Map<String, Trace> before,
            Map<String, Trace> added,
            Map<String, Trace> after,
            BitSet wanted,
            WorkContext work) {
        this.parts = parts;
        this.columns = new GroupColumns(parts, wanted, work);
        this.before = before;
        this.added = added;
        this.after = after;
        this.extremes = new NewExtremes(parts, columns, added, after, work);
        this.work = work;
        for (String name : added.keySet()) {
            if (columns.needs(parts.named(name))) {
                touched.add(parts.named(name));
            }
        }
    }

    BatchCursor open(RunStore runs) {
        return touchedGroups(runs)
                .flatMap(groups -> new Halving(groups, Replacements.keysInBatch(work), this::changesOf))
                .flatMap(changes -> BatchCursor.of(changes, work.sizes().batchRows()));
    }

    private boolean touchesOnlyOneTraceOfTotals() {
        return touched.size() == 1 && touched.getFirst().isTotals();
    }

    /** A row for each, which starts with its key. */
    private BatchCursor touchedGroups(RunStore runs) {
        if (touchesOnlyOneTraceOfTotals()) {
            return added.get(touched.getFirst().name()).read(List.of(PositionRange.ALL), new BitSet(), work);
        }
        var traces = new ArrayList<Trace>();
        touched.forEach(part -> traces.add(added.get(part.name())));
        return KeyUnion.of(traces, parts.keyWidth(), runs, work);
    }

    private WeightedBatch changesOf(WeightedBatch groups) {
        Keys keys = columns.keysOf(groups);
        Vector[] old = columns.start(groups);
        if (!columns.fetchMissing(before, keys, old)) {
            return null;
        }
        Vector[] next = old.clone();
        for (Part part : touched) {
            if (part.isTotals()) {
                var amounts = new Vector[old.length];
                if (touchesOnlyOneTraceOfTotals()) {
                    columns.copy(part, groups, amounts);
                } else if (!columns.fetch(part, added.get(part.name()), keys, amounts)) {
                    return null;
                }
                for (int column = 0; column < amounts.length; column++) {
                    if (amounts[column] != null) {
                        next[column] = Totals.add(old[column], amounts[column], keys.size());
                    }
                }
            } else if (part.percentile().isPresent()
                    ? !columns.fetch(part, after, keys, next)
                    : !extremes.update(part, keys, next)) {
                return null;
            }
        }
        boolean[] existed = columns.exist(old, keys.size());
        boolean[] exist = columns.exist(next, keys.size());
        var changes = new Replacements(keys.size(), keys.size());
        for (int key = 0; key < exist.length; key++) {
            if (existed[key]) {
                changes.retract(key);
            }
            if (exist[key]) {
                changes.insert(key);
            }
        }
        return changes.of(columns.shown(old, keys.size()), columns.shown(next, keys.size()));
    }
}
