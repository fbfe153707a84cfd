package dev.shunt.operator.group;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Totals;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.operator.Sequence;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.group.GroupParts.Part;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Adds to the traces of some groups. After a sum has been added to live groups, one input feeds the old totals and the new one together.
 * They lie in two traces, so its additions are divided between those.
 */
final class TotalsRouting {
    private final GroupParts parts;
    private final RunStore runs;
    private final WorkContext work;
    private final Map<String, Trace> added = new TreeMap<>();
    private final Map<String, Trace> after;

    TotalsRouting(GroupParts parts, Map<String, Trace> before, RunStore runs, WorkContext work) {
        this.parts = parts;
        this.runs = runs;
        this.work = work;
        after = new TreeMap<>(before);
    }

    /** An update that adds these, and then gives some changes. */
    StoreOperator.Update then(Map<String, Trace> additions, Supplier<BatchCursor> changes) {
        return StoreOperator.Update.of(
                after,
                Sequence.inTurn(
                        () -> Sequence.of(
                                new TreeSet<>(additions.keySet()),
                                name -> route(parts.named(name), additions.get(name))),
                        () -> Sequence.inTurn(() -> Sequence.of(added.keySet(), this::moveAnchors), changes)));
    }

    private BatchCursor moveAnchors(String name) {
        Part part = parts.named(name);
        return part.percentile().isEmpty()
                ? BatchCursor.NONE
                : new AnchorUpdate(part, added.get(name), after, work).open(runs);
    }

    /** The additions, by the traces that took them. */
    Map<String, Trace> added() {
        return added;
    }

    Map<String, Trace> after() {
        return after;
    }

    private BatchCursor route(Part given, Trace rows) {
        List<Part> targets = after.containsKey(given.name()) ? List.of(given) : targetsOf(given);
        return Sequence.of(targets, target -> {
            if (target.name().equals(given.name())) {
                add(target, rows);
                return () -> null;
            }
            return new RunCopy(
                    rows.read(List.of(PositionRange.ALL), new BitSet(), work),
                    batch -> totalsFor(target, given, batch),
                    runs.create(target.shape().rows(), work),
                    run -> add(target, Trace.empty(target.shape().rows()).attach(run)));
        });
    }

    private List<Part> targetsOf(Part given) {
        var homeless = new ArrayList<>(given.shape().accumulators());
        homeless.removeIf(id -> !parts.has(id));
        var targets = new ArrayList<Part>();
        for (String name : after.keySet()) {
            Part held = parts.named(name);
            if (homeless.removeAll(held.shape().accumulators())) {
                targets.add(held);
            }
        }
        if (!homeless.isEmpty()) {
            targets.add(parts.of(homeless));
        }
        return targets;
    }

    private WeightedBatch totalsFor(Part target, Part given, WeightedBatch rows) {
        int keyWidth = parts.keyWidth();
        Vector[] columns = Arrays.copyOf(rows.columns(), target.shape().rows().width());
        var adds = new boolean[rows.size()];
        for (int total = 0; total < target.columns().length; total++) {
            int place = given.shape()
                    .accumulators()
                    .indexOf(target.shape().accumulators().get(total));
            columns[keyWidth + total] = place < 0 ? Totals.ZEROS : rows.columns()[keyWidth + place];
            Totals.flagNonZero(columns[keyWidth + total], adds);
        }
        var weights = new long[adds.length];
        for (int row = 0; row < adds.length; row++) {
            weights[row] = adds[row] ? 1 : 0;
        }
        return new WeightedBatch(columns, weights, adds.length).whereWeight(weight -> weight != 0);
    }

    private void add(Part target, Trace rows) {
        added.merge(target.name(), rows, (older, newer) -> older.plus(newer, work));
        after.merge(target.name(), rows, (older, newer) -> older.plus(newer, work));
    }
}
