package dev.shunt.estimate;

import dev.shunt.dataflow.Accumulator;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.dataflow.Widening;
import dev.shunt.estimate.sample.KeyCounts;
import dev.shunt.estimate.sample.PackedSize;
import dev.shunt.estimate.sample.Sample;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Home;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * What one input makes of its source's rows.
 *
 * @param aggregated the rows that add something to the store
 * @param shuffled those that are sent and sorted, once the scan has added some up
 * @param stored those that go into the store's runs
 * @param reported those of its largest part, which the engine reports as written
 * @param keys the store's rows that these are part of
 * @param ofAChange what the same rows write if they come as changes, a few in each epoch
 * @param rowBytes what a stored row takes in a file
 * @param filledShare the part of that which a backfill writes. It is less than all only for a store that gains columns
 */
record Writes(
        double aggregated,
        double shuffled,
        double stored,
        double reported,
        double keys,
        double ofAChange,
        double rowBytes,
        double filledShare) {
    /** About how many rows a shard feeds in an epoch. */
    private static final double ROWS_OF_AN_EPOCH = 100_000;

    /** A scan adds up this many rows at a time before it sends them. */
    private static final double ROWS_ADDED_UP = 65_536;

    /** For each total that another input gives. */
    private static final double BYTES_OF_A_TOTAL = 1.5;

    /** The rows of one trace of groups, and how many are fed to it. */
    private record Part(double rows, double fed, double rowBytes) {}

    /**
     * For all the rows of the input's source.
     *
     * @param sharers how many inputs add to the same totals of the same groups, so that each pays a part
     */
    static Writes of(Store.Derived store, StoreInput input, long sharers, ExpectedContents contents, int shards) {
        Sample given = contents.givenBy(input);
        if (!(store instanceof Store.Groups groups)) {
            double rows = given.size();
            var columns = new ArrayList<>(columns(
                    input,
                    IntStream.range(0, input.flow().columns().size()).boxed().toList()));
            if (store instanceof Store.Ranking ranking) {
                columns.addAll(ranking.appendedSortValues());
            }
            ToDoubleFunction<List<Expression>> bytes = some -> PackedSize.ofRow(
                    given, some, contents.sharingPrefixes(input), rows, contents.keysAmong(store, input), shards);
            double rowBytes = bytes.applyAsDouble(columns);
            // The new columns may be written twice: first with those that decide them, and then alone.
            double filledBytes = store.widening()
                    .flatMap(Widening::origin)
                    .map(origin -> bytes.applyAsDouble(origin.withoutOwn(columns))
                            + bytes.applyAsDouble(columns.subList(origin.width(), columns.size())))
                    .orElse(rowBytes);
            return new Writes(
                    rows, rows, rows, rows, rows, rows, rowBytes, filledBytes < rowBytes ? filledBytes / rowBytes : 1);
        }
        Sample fed = new Sample(given.rows().stream()
                .filter(row -> addsAnything(row, groups.keyWidth()))
                .toList());
        if (fed.rows().isEmpty()) {
            return new Writes(0, 0, 0, 0, 0, 0, 0, 1);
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
        double buffers = Math.max(shards, sourceRows / ROWS_ADDED_UP);
        double stored = 0;
        double shuffled = 0;
        double bytes = 0;
        double largest = count;
        for (Part part : parts(groups, input, fed, contents.sharingPrefixes(input), count, sharers, shards)) {
            stored += part.rows;
            shuffled += met(part.rows, part.fed, buffers);
            bytes += part.rows * part.rowBytes;
            largest = Math.max(largest, part.rows);
        }
        double rowBytes = stored == 0 ? 0 : bytes / stored;
        if (retractsOrigin(groups, input)) {
            // These meet the groups that are computed again, and can only cancel their rows. How many is not known.
            return new Writes(fed.size(), shuffled, 0, 0, 0, 0, rowBytes, 1);
        }
        double epochs = Math.ceil(sourceRows / (ROWS_OF_AN_EPOCH * shards));
        double changed = Math.min(met(count, fed.size(), epochs), new KeyCounts(fed, groups.keyColumns()).keysOfRuns());
        return new Writes(
                fed.size(),
                shuffled,
                stored,
                largest / sharers,
                count / sharers,
                Math.max(stored, changed / sharers),
                rowBytes,
                1);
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
                aggregated / rows,
                shuffled / rows,
                stored / rows,
                reported / rows,
                keys / rows,
                ofAChange / rows,
                rowBytes,
                filledShare);
    }

    /** The totals have a row for each group, and any other accumulator one for each of its values. */
    private static List<Part> parts(
            Store.Groups groups,
            StoreInput input,
            Sample fed,
            Predicate<Expression> sharesPrefix,
            double count,
            long sharers,
            int shards) {
        var parts = new ArrayList<Part>();
        var totals = new ArrayList<>(groups.keyColumns());
        for (Accumulator accumulator : groups.accumulators()) {
            int column = groups.keyWidth() + input.accumulators().indexOf(accumulator.id());
            if (column >= groups.keyWidth() && accumulator.kind().keepsValues()) {
                var values = new Sample(fed.rows().stream()
                        .filter(row -> row.values()[column] != null)
                        .toList());
                List<Integer> own = Lists.concatenate(groups.keyColumns(), List.of(column));
                double rows = Math.max(Math.min(count, values.size()), new KeyCounts(values, own).distinct());
                parts.add(new Part(
                        rows,
                        values.size(),
                        PackedSize.ofRow(values, columns(input, own), sharesPrefix, rows, count, shards)));
            } else if (column >= groups.keyWidth()) {
                totals.add(column);
            }
        }
        if (totals.size() > groups.keyWidth()) {
            // A total has more digits than its amounts.
            double growth = Math.log(Math.max(1, fed.size() / count)) / Math.log(1 << Byte.SIZE);
            double rowBytes = PackedSize.ofRow(fed, columns(input, totals), sharesPrefix, count, count, shards)
                    + (totals.size() - groups.keyWidth()) * growth
                    + (sharers - 1) * (BYTES_OF_A_TOTAL + growth);
            parts.add(new Part(count / sharers, fed.size() / sharers, rowBytes));
        }
        return parts;
    }

    /** Those of a fed row that take room. A home is the same for all of a shard's rows. */
    private static List<Expression> columns(StoreInput input, List<Integer> wanted) {
        List<Expression> fed = input.flow().columns();
        return wanted.stream()
                .filter(column -> Home.keyOf(fed.get(column)).isEmpty())
                .<Expression>map(
                        column -> new Expression.Column(column, fed.get(column).type()))
                .toList();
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
