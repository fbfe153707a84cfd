package dev.shunt.estimate.sample;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.operator.Operators;
import dev.shunt.operator.PartShape;
import dev.shunt.operator.StoreRows;
import dev.shunt.operator.output.OutputOperator;
import dev.shunt.operator.ranking.RankingOperator;
import dev.shunt.operator.table.TableOperator;
import dev.shunt.trace.Run;
import dev.shunt.trace.Trace;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.LongValues;
import dev.shunt.work.WorkContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Samples one shard's part of a store. Runs know their sizes, so it goes through their rows at even strides, and at each stop reads a few
 * rows through the store's operator. If 8 rows were made of 12 stored ones, and a stride is 1,200, each stands for 100.
 */
final class Sampler {
    static final int NEIGHBOURS = 8;
    private static final int LEAST_STOPS = 4;

    /** A store is read whole in the hope that it is small, if no more than so many stored rows go to each that is wanted. */
    private static final int MOST_VERSIONS = 16;

    private final Store store;
    private final StoreRows rows;
    private final Trace trace;
    private final BitSet columns = new BitSet();
    private final WorkContext work;
    private final WorkContext.Reservation memory;
    private final long mostLongBytes;
    private long longBytes;

    /**
     * @param work is charged for the sample's long values, until it is closed
     * @param mostLongBytes once those have passed this, fewer rows stand for all
     */
    Sampler(Store sampled, Map<String, Trace> state, WorkContext work, long mostLongBytes) {
        this.mostLongBytes = mostLongBytes;
        store = sampled instanceof Store.Index index && index.becomes().isPresent()
                ? index.becomes().get()
                : sampled;
        this.work = work;
        memory = work.newReservation();
        trace = state.entrySet().stream()
                .filter(part -> !(store instanceof Store.Groups groups)
                        || PartShape.accumulatorsIn(part.getKey())
                                .contains(groups.accumulators().getFirst().id()))
                .map(part -> switch (store) {
                    case Store.Table _ -> TableOperator.traceOf(state).orElse(part.getValue());
                    case Store.Ranking _ -> RankingOperator.rowsOf(state);
                    case Store.Output output -> new OutputOperator(output).allRows(state);
                    case Store _ -> part.getValue();
                })
                .findFirst()
                .orElse(null);
        rows = Operators.of(store).rows(state);
        columns.set(
                0,
                switch (store) {
                    case Store.Table table -> table.missingValues().size();
                    case Store.Groups groups ->
                        groups.keyWidth() + groups.accumulators().size();
                    case Store.Ranking ranking ->
                        trace == null
                                ? 0
                                : ranking.width(trace.shape().width()
                                        - ranking.appendedSortValues().size());
                    case Store.Index _ -> trace == null ? 0 : trace.shape().width();
                    case Store.Check _ -> 1;
                    case Store.Output output -> output.fields().size();
                });
    }

    /** Gives about as many rows as are wanted. If there are no more, it gives them all, with a weight of 1. */
    List<SampledRows> sample(int wanted, long seed) {
        int stops = Math.max(LEAST_STOPS, wanted / NEIGHBOURS);
        Optional<SampledRows> all = whole(Math.max(wanted, stops * NEIGHBOURS));
        if (all.isPresent()) {
            return List.of(all.get());
        }
        var random = new SplittableRandom(seed);
        long pieces = Math.ceilDiv(trace.storedRows(), NEIGHBOURS);
        var drawn = new ArrayList<Stop>();
        // Strides are whole pieces, as a row that was drawn twice would pass for a value that repeats.
        for (int stop = 0; stop < stops; stop++) {
            long from = stop * pieces / stops * NEIGHBOURS;
            long until = Math.min(trace.storedRows(), (stop + 1) * pieces / stops * NEIGHBOURS);
            if (from < until) {
                drawn.add(new Stop(random.nextLong(from, until), until - from));
            }
        }
        Collections.shuffle(drawn, random);
        return readWhileThereIsRoom(drawn);
    }

    private record Stop(long storedRow, long stride) {}

    private List<SampledRows> readWhileThereIsRoom(List<Stop> stops) {
        var samples = new TreeMap<Long, SampledRows>();
        long covered = 0;
        for (Iterator<Stop> left = stops.iterator(); left.hasNext() && hasRoom(); ) {
            Stop stop = left.next();
            samples.put(stop.storedRow, readAt(stop.storedRow, stop.stride));
            covered += stop.stride;
        }
        double factor = (double) trace.storedRows() / covered;
        return samples.values().stream().map(run -> run.scaled(factor)).toList();
    }

    /** All the rows, unless there are more than {@code most}. */
    Optional<SampledRows> whole(int most) {
        long stored = trace == null ? 0 : trace.storedRows();
        if (stored > (long) MOST_VERSIONS * most) {
            return Optional.empty();
        }
        Found all = read(PositionRange.ALL, most + 1);
        if (all.count <= most && (all.count == all.encoded.size() || all.count <= NEIGHBOURS)) {
            return Optional.of(new SampledRows(all.encoded, all.weight(), stored, storedRowBytes()));
        }
        longBytes = 0;
        memory.resize(0);
        return Optional.empty();
    }

    private SampledRows readAt(long storedRow, long stride) {
        PositionRange range = trace.rangeOfStoredRows(storedRow, NEIGHBOURS, work);
        BatchCursor cursor = trace.read(List.of(range), new BitSet(), work);
        int count = 0;
        double shown = 0;
        Optional<Long> partitionRows = Optional.empty();
        for (WeightedBatch batch; count <= NEIGHBOURS && (batch = cursor.next()) != null; ) {
            for (int row = 0; count <= NEIGHBOURS && row < batch.size(); row++, count++) {
                if (count == NEIGHBOURS) {
                    range = range.before(trace.shape().order().position(batch, row));
                } else if (store instanceof Store.Ranking ranking
                        && ranking.limit().isPresent()) {
                    shown += Math.min(1, (double) ranking.limit().getAsLong() / rowsOfPartition(batch, row));
                } else if (count == 0
                        && store instanceof Store.Ranking ranking
                        && ranking.stack().isPresent()) {
                    partitionRows = Optional.of(rowsOfPartition(batch, row));
                }
            }
        }
        // A ranking takes these rows for all that their partitions have, so it shows too many of them.
        Found found = read(range, NEIGHBOURS);
        List<byte[]> encoded = found.encoded;
        double weight = (double) stride / Math.max(1, trace.storedRowsIn(range, work));
        return new SampledRows(
                encoded,
                shown == 0 ? weight * found.weight() : weight * shown / Math.max(1, encoded.size()),
                stride,
                storedRowBytes(),
                partitionRows);
    }

    /** Of the largest run, as the newest rows are not packed yet. */
    private double storedRowBytes() {
        return Stream.ofNullable(trace)
                .flatMap(own -> own.runs().stream())
                .max(Comparator.comparingLong(Run::rows))
                .map(run -> (double) run.bytes() / Math.max(1, run.rows()))
                .orElse(0.0);
    }

    private long rowsOfPartition(WeightedBatch batch, int row) {
        var key = new ByteWriter();
        trace.shape().order().writeLeading(store.partitionWidth(), batch, row, key);
        return trace.storedRowsIn(PositionRange.within(key.toByteArray()), work);
    }

    /** @param count includes the rows for which there was no room */
    private record Found(List<byte[]> encoded, int count) {
        double weight() {
            return encoded.isEmpty() ? 1 : (double) count / encoded.size();
        }
    }

    /** Without room, it counts no further than one row beyond a stop's. */
    private Found read(PositionRange range, int most) {
        var encoded = new ArrayList<byte[]>();
        int count = 0;
        BatchCursor cursor = rows.read(List.of(range), columns, work);
        for (WeightedBatch batch;
                count < most && (count == encoded.size() || count <= NEIGHBOURS) && (batch = cursor.next()) != null; ) {
            for (int row = 0; count < most && row < batch.size(); row++, count++) {
                if (hasRoom()) {
                    encoded.add(encode(batch, row));
                }
            }
        }
        return new Found(encoded, count);
    }

    private byte[] encode(WeightedBatch batch, int row) {
        var out = new ByteWriter();
        out.writeVarLong(columns.length());
        for (int column = 0; column < columns.length(); column++) {
            batch.write(column, row, out);
        }
        longBytes += LongValues.beyondOrdinary(out.size());
        memory.resize(longBytes);
        return out.toByteArray();
    }

    private boolean hasRoom() {
        return longBytes <= mostLongBytes;
    }
}
