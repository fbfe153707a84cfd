package dev.shunt.trace;

import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.trace.files.DiskFolder;
import dev.shunt.trace.files.NewFile;
import dev.shunt.trace.files.RunFileWriter;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.PackedColumns;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import dev.shunt.work.WorkContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Times batches and traces on one thread, over rows of twelve columns of which two are text. The arguments are an empty folder, the
 * rows of the largest run, and a pattern for the names of the cases.
 */
public final class TraceBenchmark {
    private static final int WIDTH = 12;
    private static final int SPACING = 30;
    private static final Object[] STATUSES = {"created", "collected", "in transit", "delivered", "returned"};
    private static final BatchShape TABLE = new BatchShape(RowOrder.byKey(1), WIDTH, 1, new Combine.KeepLatest());
    private static final BatchShape INDEX =
            new BatchShape(RowOrder.byKey(1).thenByRow(WIDTH), WIDTH, 1, new Combine.AddWeights());
    private static final BitSet ALL = BitSet.valueOf(new long[] {(1 << WIDTH) - 1});
    private static final BitSet THREE = BitSet.valueOf(new long[] {0b11010});

    private final WorkContext work = WorkContext.ofNode(1L << 30, Sizes.STANDARD);
    private final SplittableRandom random = new SplittableRandom(1);
    private final CheckedFiles files;
    private final int rows;
    private final String cases;
    private int fileCount;

    private TraceBenchmark(CheckedFiles files, int rows, String cases) {
        this.files = files;
        this.rows = rows;
        this.cases = cases;
    }

    public static void main(String[] arguments) throws IOException {
        var folder = new DiskFolder(Files.createDirectories(Path.of(arguments[0])));
        var benchmark =
                new TraceBenchmark(new CheckedFiles(folder, _ -> {}), Integer.parseInt(arguments[1]), arguments[2]);
        benchmark.batches();
        benchmark.traces("table", TABLE);
        benchmark.traces("index", INDEX);
        while (benchmark.fileCount > 0) {
            folder.delete("run-" + --benchmark.fileCount);
        }
    }

    private void batches() {
        for (int size : new int[] {20, 1024, 1 << 16}) {
            WeightedBatch batch = rowsOf(someIds(size), 1);
            time("consolidate " + size, () -> INDEX.consolidate(batch).size());
        }
        WeightedBatch batch = rowsOf(someIds(1024), 1);
        byte[] packed = batch.pack();
        time("partition", () -> INDEX.partition(batch, SPACING).length == SPACING ? 1024 : 0);
        time("pack", () -> new PackedColumns(batch.pack()).rows());
        time(
                "unpack",
                () -> WeightedBatch.unpack(new PackedColumns(packed), 0, 1024).size());
        time(
                "sort by text",
                () -> Keys.of(new Vector[] {batch.columns()[2]}, 1024).size());
        var totals = new BatchShape(RowOrder.byKey(2), 4, 2, new Combine.AddTotals(2));
        var amounts = new WeightedBatch(
                new Vector[] {batch.columns()[1], batch.columns()[3], batch.columns()[8], batch.columns()[9]},
                batch.weights(),
                1024);
        time("add up by few keys", () -> totals.consolidate(amounts).size() > 0 ? 1024 : 0);
    }

    private void traces(String name, BatchShape shape) {
        Trace one = Trace.empty(shape).attach(write(shape, new BatchCursor() {
            private long next;

            @Override
            public WeightedBatch next() {
                next += 1024;
                return next > rows ? null : rowsOf(neighbours(next - 1024), 1);
            }
        }));
        Trace seven = one;
        for (int size = rows / 50, run = 0; run < 6; size /= 3, run++) {
            Trace added = Trace.empty(shape).insert(rowsOf(someIds(size), run % 2 == 0 ? 1 : -1), work);
            seven = run < 4 ? seven.attach(write(shape, added.withTombstones(ALL, work))) : seven.plus(added, work);
        }
        System.out.printf(
                "%s: %.1f bytes a row%n", name, (double) one.runs().getFirst().bytes() / rows);
        reads(name + ", 1 run", one);
        reads(name + ", 7 runs", seven);
    }

    private void reads(String name, Trace trace) {
        time(name + ", probe 3 columns", () -> lookUp(trace, someIds(200), THREE));
        time(name + ", probe 12 columns", () -> lookUp(trace, someIds(200), ALL));
        time(name + ", probe 5 keys at a time", () -> lookUp(trace, someIds(5), THREE));
        time(name + ", probe absent keys", () -> lookUp(trace, map(someIds(200), id -> id + 1), THREE));
        time(name + ", probe neighbours", () -> lookUp(trace, neighbours(random.nextInt(rows)), THREE));
        time(name + ", scan 3 columns", () -> count(trace.scan(PositionRange.ALL, THREE, work)));
        time(name + ", scan 12 columns", () -> count(trace.scan(PositionRange.ALL, ALL, work)));
        time(name + ", merge", () -> {
            var writer = new RunWriter(trace.shape(), work.sizes(), (_, _, _) -> {});
            BatchCursor merged = trace.merge(trace.runs(), work);
            for (WeightedBatch batch = merged.next(); batch != null; batch = merged.next()) {
                writer.add(batch);
            }
            return writer.finish().rows();
        });
    }

    private long lookUp(Trace trace, long[] ids, BitSet columns) {
        count(trace.lookup(
                Keys.of(new Vector[] {new Vector.Longs(LongForm.INTEGER, ids, null)}, ids.length), columns, work));
        return ids.length;
    }

    private static long count(BatchCursor cursor) {
        long count = 0;
        for (WeightedBatch batch = cursor.next(); batch != null; batch = cursor.next()) {
            count += batch.size();
        }
        return count;
    }

    /** Prints the median of five rounds. The piece of work returns how many rows or keys it took. */
    private void time(String name, LongSupplier piece) {
        if (!name.matches(cases)) {
            return;
        }
        var rounds = new double[5];
        for (int round = 0; round < rounds.length; round++) {
            long start = System.nanoTime();
            long count = 0;
            while (System.nanoTime() - start < 200_000_000) {
                count += piece.getAsLong();
            }
            rounds[round] = (double) (System.nanoTime() - start) / count;
        }
        Arrays.sort(rounds);
        System.out.printf("%-42s %7.1f ns%n", name, rounds[2]);
    }

    private Run write(BatchShape shape, BatchCursor batches) {
        var file = new RunFileWriter(new NewFile(files, "run-" + fileCount++, false, () -> {}));
        file.begin(shape, work);
        for (WeightedBatch batch = batches.next(); batch != null; batch = batches.next()) {
            file.add(batch);
        }
        file.end();
        return file.finish().getFirst();
    }

    private long[] someIds(int count) {
        return map(new long[count], _ -> (long) SPACING * random.nextInt(rows));
    }

    private static long[] neighbours(long first) {
        return map(LongStream.range(first, first + 1024).toArray(), row -> SPACING * row);
    }

    private static long[] map(long[] values, LongUnaryOperator change) {
        var changed = new long[values.length];
        for (int index = 0; index < values.length; index++) {
            changed[index] = change.applyAsLong(values[index]);
        }
        return changed;
    }

    private static WeightedBatch rowsOf(long[] ids, long weight) {
        var columns = new Vector[WIDTH];
        columns[0] = new Vector.Longs(LongForm.INTEGER, ids, null);
        columns[1] = new Vector.Coded(
                STATUSES,
                Arrays.stream(ids)
                        .mapToInt(id -> (int) (id / 7 % STATUSES.length))
                        .toArray());
        columns[2] = Vectors.of(
                Arrays.stream(ids).mapToObj(id -> "TRK" + (1_000_000_000 + id)).toArray(), ids.length);
        for (int column = 3; column < WIDTH; column++) {
            int bits = 3 * column - 6;
            columns[column] = new Vector.Longs(
                    LongForm.INTEGER, map(ids, id -> new SplittableRandom(id + bits).nextLong(1L << bits)), null);
        }
        return new WeightedBatch(columns, map(ids, _ -> weight), ids.length);
    }
}
