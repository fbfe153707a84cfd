package dev.shunt.estimate;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.KeyCounts;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one input puts into a shard's state.
 *
 * @param aggregated the rows that add something to the store
 * @param entries what is written one by one, as changes
 * @param packed the rows that go into segments, and stay there
 * @param shuffled the rows that a backfill sends and sorts, for either
 * @param ofAChange the entries that the same rows write if they come as changes
 */
record Writes(double entries, double aggregated, double packed, double shuffled, double ofAChange) {
    /** About how many rows a shard feeds in an epoch. */
    private static final double ROWS_OF_AN_EPOCH = 100_000;

    /** A scan adds up this many rows at a time before it sends them. */
    private static final double ROWS_ADDED_UP = 65_536;

    /** About how many values of a MINIMUM or MAXIMUM lie in the group's own entry. Others take one each. */
    private static final int VALUES_IN_A_GROUP = 12;

    /** For all the rows of the input's source. */
    static Writes of(Store.Derived store, StoreInput input, ExpectedContents contents, int shards) {
        boolean staysPacked = input.fill().isPresent() && store.forkOf().isEmpty() && store.takesSegments();
        Sample given = contents.givenBy(input);
        double sourceRows =
                Math.max(1, contents.of(input.flow().source()).rows().size());
        double heldEntries = contents.heldEntries(store.id());
        if (!(store instanceof Store.Groups groups)) {
            double rows = given.size();
            return new Writes(
                    staysPacked ? 0 : rows,
                    rows,
                    staysPacked ? rows : 0,
                    input.fill().isPresent() ? rows : 0,
                    rows);
        }
        Sample fed = new Sample(given.rows().stream()
                .filter(row -> addsAnything(row, groups.keyWidth()))
                .toList());
        if (fed.rows().isEmpty()) {
            return new Writes(0, 0, 0, 0, 0);
        }
        var keys = new KeyCounts(fed, groups.keyColumns());
        // A sample seldom meets one of very many groups twice. But only the first accumulator makes new ones.
        boolean addsGroups = heldEntries == 0
                || input.accumulators()
                        .contains(groups.accumulators().getFirst().id());
        double distinct = Math.min(fed.size(), contents.keysAmong(groups, input));
        double count = addsGroups ? distinct : Math.min(distinct, heldEntries);
        double epochs = Math.ceil(sourceRows / (ROWS_OF_AN_EPOCH * shards));
        Map<Integer, Double> values = valuesOfExtremes(groups, input, fed);
        double overflowing = values.values().stream()
                .mapToDouble(kept -> Math.max(0, kept - count * VALUES_IN_A_GROUP))
                .sum();
        // Changes write a group once in each epoch that meets it.
        double met = epochs * count * -Math.expm1(-fed.size() / epochs / count);
        double changed = Math.max(count, Math.min(met, keys.keysOfRuns())) + overflowing;
        if (input.fill().isEmpty()) {
            return new Writes(changed, fed.size(), 0, 0, changed);
        }
        double totals = values.size() < input.accumulators().size() ? count : 0;
        double buffers = Math.max(shards, fed.size() / ROWS_ADDED_UP);
        double shuffled = Math.min(fed.size(), totals * buffers)
                + values.values().stream()
                        .mapToDouble(kept -> Math.min(fed.size(), kept * buffers))
                        .sum();
        if (retractsOrigin(groups, input)) {
            // These meet the groups that are computed again, and can only cancel their writes. How many is not known.
            return new Writes(0, fed.size(), 0, shuffled, 0);
        }
        double packed =
                totals + values.values().stream().mapToDouble(kept -> kept).sum();
        return new Writes(
                staysPacked ? 0 : count + overflowing, fed.size(), staysPacked ? packed : 0, shuffled, changed);
    }

    private static boolean retractsOrigin(Store.Groups groups, StoreInput input) {
        return !input.flow().copies().equals(Expression.ONE)
                && groups.forkOf()
                        .filter(origin -> Scope.storesOf(input.flow().source()).equals(List.of(origin)))
                        .isPresent();
    }

    Writes dividedBy(double rows) {
        return new Writes(entries / rows, aggregated / rows, packed / rows, shuffled / rows, ofAChange / rows);
    }

    /** {@code columns} are those of the input. */
    double steps(int columns) {
        return entries * Steps.WRITE + shuffled * Steps.shuffle(columns) + packed * Steps.pack(columns);
    }

    /** For each column that is fed to a MINIMUM or MAXIMUM, how many values all groups together keep. */
    private static Map<Integer, Double> valuesOfExtremes(Store.Groups groups, StoreInput input, Sample fed) {
        var values = new TreeMap<Integer, Double>();
        for (Accumulator accumulator : groups.accumulators()) {
            int column = input.accumulators().indexOf(accumulator.id());
            if (column >= 0 && accumulator.kind().isExtreme()) {
                var columns = new ArrayList<>(groups.keyColumns());
                columns.add(groups.keyWidth() + column);
                values.put(columns.getLast(), new KeyCounts(fed, columns).distinct());
            }
        }
        return values;
    }

    private static boolean addsAnything(Sample.Row row, int keyWidth) {
        for (int column = keyWidth; column < row.values().length; column++) {
            if (row.values()[column] instanceof Number number
                    ? number.doubleValue() != 0
                    : row.values()[column] != null) {
                return true;
            }
        }
        return false;
    }
}
