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
 * @param spooled the rows that wait in a spool, where the partial aggregates of a fill of groups stay until its scan ends
 * @param groups the groups that draining the spool writes
 * @param ofAChange the entries that the same rows write if they come as changes, which are neither spooled nor packed
 */
record Writes(double entries, double aggregated, double spooled, double groups, Extremes extremes, double ofAChange) {
    /** How many values all MINIMUMs and MAXIMUMs are given, their size, and that of the distinct ones, which are kept. */
    record Extremes(double given, double givenBytes, double keptBytes) {
        static final Extremes NONE = new Extremes(0, 0, 0);

        private Extremes dividedBy(double rows) {
            return new Extremes(given / rows, givenBytes / rows, keptBytes / rows);
        }
    }

    /** About how many rows a shard feeds in an epoch. */
    private static final double ROWS_OF_AN_EPOCH = 100_000;

    /** A shard adds up the rows of this many groups before it sends them. */
    private static final double GROUPS_ADDED_UP = 4096;

    private static final double GROUPS_ADDED_UP_IN_BATCHES = 32_768;

    // About how many values of a MINIMUM or MAXIMUM lie in the group's own entry, and in one more. Others take one
    // each.
    private static final int VALUES_IN_A_GROUP = 12;
    private static final int VALUES_IN_A_PACK = 4096;

    /** What the engine takes from a fill's budget for each group that it drains. */
    private static final int CHARGE_OF_A_GROUP = 3;

    /** The engine goes by their bytes, and this holds for a key and one amount. */
    private static final int PARTIALS_FOR_A_ROW = 4;

    /** For all the rows of the input's source. */
    static Writes of(Store store, StoreInput input, ExpectedContents contents, int shards, boolean inBatches) {
        Sample given = contents.givenBy(input);
        double sourceRows =
                Math.max(1, contents.of(input.flow().source()).rows().size());
        double heldEntries = contents.heldEntries(store.id());
        if (!(store instanceof Store.Groups groups)) {
            return asChanges(given.size(), given.size());
        }
        Sample fed = new Sample(given.rows().stream()
                .filter(row -> addsAnything(row, groups.keyWidth()))
                .toList());
        if (fed.rows().isEmpty()) {
            return asChanges(0, 0);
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
            return asChanges(changed, fed.size());
        }
        boolean addedUp = count < (inBatches ? GROUPS_ADDED_UP_IN_BATCHES : GROUPS_ADDED_UP);
        double sent = Math.min(keys.keysOfRuns(), addedUp ? count * shards * epochs : fed.size());
        if (takesBackOrigin(groups, input)) {
            // These meet the groups that are computed again, and can only cancel their writes. How many is not known.
            return new Writes(0, fed.size(), sent, 0, Extremes.NONE, 0);
        }
        double packed = Math.min(overflowing, count * VALUES_IN_A_PACK);
        double packs = Math.min(count, packed);
        return new Writes(
                count + packs + overflowing - packed,
                fed.size(),
                Math.max(sent, overflowing),
                count,
                extremes(values, fed),
                changed);
    }

    private static Extremes extremes(Map<Integer, Double> keptByColumn, Sample fed) {
        double keptBytes = 0;
        double givenBytes = 0;
        for (var column : keptByColumn.entrySet()) {
            double bytes = fed.valueBytes(column.getKey());
            keptBytes += column.getValue() * bytes;
            givenBytes += fed.size() * bytes;
        }
        return new Extremes(fed.size() * keptByColumn.size(), givenBytes, keptBytes);
    }

    private static boolean takesBackOrigin(Store.Groups groups, StoreInput input) {
        return !input.flow().copies().equals(Expression.ONE)
                && groups.forkOf()
                        .filter(origin -> Scope.storesOf(input.flow().source()).equals(List.of(origin)))
                        .isPresent();
    }

    private static Writes asChanges(double entries, double aggregated) {
        return new Writes(entries, aggregated, 0, 0, Extremes.NONE, entries);
    }

    Writes dividedBy(double rows) {
        return new Writes(
                entries / rows,
                aggregated / rows,
                spooled / rows,
                groups / rows,
                extremes.dividedBy(rows),
                ofAChange / rows);
    }

    /** {@code columns} are those of the input. */
    double steps(int columns) {
        return entries * Steps.WRITE + spooled * Steps.spool(columns) + extremes.given * Steps.KEEP_VALUE;
    }

    /** What it takes for making these of a table's batches. */
    double batchCharge() {
        return spooled > 0 ? spooled / PARTIALS_FOR_A_ROW : entries;
    }

    /** What the engine takes from its budget for draining the spool. */
    double drainCharge(int bulk) {
        return spooled / bulk + CHARGE_OF_A_GROUP * groups;
    }

    /** For each column that is fed to a MINIMUM or MAXIMUM, how many values all groups together keep. */
    private static Map<Integer, Double> valuesOfExtremes(Store.Groups groups, StoreInput input, Sample fed) {
        var values = new TreeMap<Integer, Double>();
        for (Accumulator accumulator : groups.accumulators()) {
            int column = input.accumulators().indexOf(accumulator.id());
            if (column >= 0
                    && (accumulator.kind() == Accumulator.Kind.MINIMUM
                            || accumulator.kind() == Accumulator.Kind.MAXIMUM)) {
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
