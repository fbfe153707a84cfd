package dev.shunt.operator.group;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.StoreOperator;
import dev.shunt.operator.StoreRows;
import dev.shunt.trace.RunStore;
import dev.shunt.trace.Trace;
import dev.shunt.work.WorkContext;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Keeps groups. A write only adds to their traces, and reads them just to tell the store's readers the old and the new rows,
 * and to move the {@link Anchors} of percentiles. */
public final class GroupOperator implements StoreOperator {
    private final Store.Groups groups;
    private final GroupParts parts;

    public GroupOperator(Store.Groups groups) {
        this.groups = groups;
        parts = new GroupParts(groups);
    }

    /** The live inputs share one part for their totals, and those of a backfill another. */
    @Override
    public List<BatchInput> inputs(StoreInput input) {
        if (!input.accumulators().stream().allMatch(parts::has)
                || input.flow().columns().size()
                        != groups.keyWidth() + input.accumulators().size()) {
            throw new IllegalArgumentException(
                    "An input does not fit the groups " + groups.id().number() + ": " + input);
        }
        List<Integer> totals = Stream.concat(groups.inputs().stream(), Stream.of(input))
                .filter(other -> other.fill().isPresent() == input.fill().isPresent())
                .flatMap(other -> other.accumulators().stream())
                .filter(id -> !parts.keepsValues(id))
                .distinct()
                .sorted()
                .toList();
        return input.accumulators().stream()
                .map(id -> parts.keepsValues(id) ? List.of(id) : totals)
                .distinct()
                .<BatchInput>map(ids -> new GroupInput(input, parts.of(ids).shape(), groups.keyWidth()))
                .toList();
    }

    @Override
    public Update apply(
            Map<String, Trace> before, Map<String, Trace> additions, BitSet columns, RunStore runs, WorkContext work) {
        var routing = new TotalsRouting(parts, before, runs, work);
        return routing.then(
                additions,
                () -> new GroupChanges(parts, before, routing.added(), routing.after(), columns, work).open(runs));
    }

    @Override
    public Update attach(Map<String, Trace> before, Map<String, Trace> additions, RunStore runs, WorkContext work) {
        return new TotalsRouting(parts, before, runs, work).then(additions, () -> () -> null);
    }

    /** A dropped total that shares its trace with others stays there, and is never read or added to. */
    @Override
    public Map<String, Trace> adopt(Map<String, Trace> state) {
        var kept = new TreeMap<>(state);
        boolean dropped = kept.keySet()
                .removeIf(name -> PartShape.accumulatorsIn(name).stream().noneMatch(parts::has));
        return dropped ? kept : state;
    }

    @Override
    public Map<String, Trace> behind(BitSet columns, Map<String, Trace> state) {
        var read = (BitSet) columns.clone();
        read.set(groups.keyWidth());
        var kept = new TreeMap<>(state);
        kept.keySet().removeIf(name -> !parts.named(name).hasAny(read));
        return kept;
    }

    @Override
    public StoreRows rows(Map<String, Trace> state) {
        return GroupRows.of(parts, state);
    }
}
