package dev.shunt.estimate;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.estimate.sample.KeyCounts;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.expression.Expression;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * What one input makes of its source's rows.
 *
 * @param aggregated the rows that add something to the store
 * @param shuffled those that are sent and sorted, once the scan has added some up
 * @param stored those that go into the store's runs
 * @param reported those of its largest part, which the engine reports as written
 * @param keys the store's rows that these are part of
 * @param ofAChange what the same rows write if they come as changes, a few in each epoch
 */
record Writes(double aggregated, double shuffled, double stored, double reported, double keys, double ofAChange) {
    /** About how many rows a shard feeds in an epoch. */
    private static final double ROWS_OF_AN_EPOCH = 100_000;

    /** A scan adds up this many rows at a time before it sends them. */
    private static final double ROWS_ADDED_UP = 65_536;

    /** For all the rows of the input's source. */
    static Writes of(Store.Derived store, StoreInput input, ExpectedContents contents, int shards) {
        Sample given = contents.givenBy(input);
        if (!(store instanceof Store.Groups groups)) {
            double rows = given.size();
            return new Writes(rows, rows, rows, rows, rows, rows);
        }
        Sample fed = new Sample(given.rows().stream()
                .filter(row -> addsAnything(row, groups.keyWidth()))
                .toList());
        if (fed.rows().isEmpty()) {
            return new Writes(0, 0, 0, 0, 0, 0);
        }
        // A sample seldom meets one of very many groups twice. But only the first accumulator makes new ones.
        double held = contents.heldRows(store.id());
        boolean addsGroups = held == 0
                || input.accumulators()
                        .contains(groups.accumulators().getFirst().id());
        double distinct = Math.min(fed.size(), contents.keysAmong(groups, input));
        double count = addsGroups ? distinct : Math.min(distinct, held);

        double sourceRows =
                Math.max(1, contents.of(input.flow().source()).rows().size());
        List<Double> parts = rowsOfParts(groups, input, fed, count);
        double buffers = Math.max(shards, sourceRows / ROWS_ADDED_UP);
        double stored = parts.stream().mapToDouble(rows -> rows).sum();
        double shuffled = parts.stream()
                .mapToDouble(rows -> met(rows, fed.size(), buffers))
                .sum();
        if (retractsOrigin(groups, input)) {
            // These meet the groups that are computed again, and can only cancel their rows. How many is not known.
            return new Writes(fed.size(), shuffled, 0, 0, 0, 0);
        }
        double epochs = Math.ceil(sourceRows / (ROWS_OF_AN_EPOCH * shards));
        double changed = Math.min(met(count, fed.size(), epochs), new KeyCounts(fed, groups.keyColumns()).keysOfRuns());
        return new Writes(fed.size(), shuffled, stored, Collections.max(parts), count, Math.max(stored, changed));
    }

    private static boolean retractsOrigin(Store.Groups groups, StoreInput input) {
        return !input.flow().copies().equals(Expression.ONE)
                && groups.forkOf()
                        .filter(origin -> Scope.storesOf(input.flow().source()).equals(List.of(origin)))
                        .isPresent();
    }

    /** So many rows of so many keys are dealt into some heaps, and added up in each. This many are left. */
    static double met(double keys, double rows, double heaps) {
        return rows <= keys || keys == 0 ? keys : -heaps * keys * Math.expm1(rows / keys * Math.log1p(-1 / heaps));
    }

    Writes dividedBy(double rows) {
        return new Writes(
                aggregated / rows, shuffled / rows, stored / rows, reported / rows, keys / rows, ofAChange / rows);
    }

    /** The totals have a row for each group, and a MINIMUM or MAXIMUM one for each of its values. */
    private static List<Double> rowsOfParts(Store.Groups groups, StoreInput input, Sample fed, double count) {
        var parts = new ArrayList<Double>();
        for (Accumulator accumulator : groups.accumulators()) {
            int column = input.accumulators().indexOf(accumulator.id());
            if (column >= 0 && accumulator.kind().isExtreme()) {
                parts.add(Math.max(
                        count,
                        new KeyCounts(fed, Lists.concatenate(groups.keyColumns(), List.of(groups.keyWidth() + column)))
                                .distinct()));
            }
        }
        if (parts.size() < input.accumulators().size()) {
            parts.add(count);
        }
        return parts;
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
