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
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Times batches and traces on one thread, over rows of twelve columns of which two are text. The arguments are an empty folder, the
 * rows of the largest run, and a pattern for the names of the cases. Properties set the {@code format}, a greater {@code width}, and the
 * length of a {@code note} in the last column. The cold cases need Linux.
 */
public final class TraceBenchmark {
    private static final int WIDTH = Integer.getInteger("width", 12);
    private static final int NOTE_BYTES = Integer.getInteger("note", 0);
    private static final int SPACING = 30;
    private static final Object[] STATUSES = {"created", "collected", "in transit", "delivered", "returned"};
    private static final BatchShape TABLE = new BatchShape(RowOrder.byKey(1), WIDTH, 1, new Combine.KeepLatest());
    private static final BatchShape INDEX =
            new BatchShape(RowOrder.byKey(1).thenByRow(WIDTH), WIDTH, 1, new Combine.AddWeights());
    private static final BitSet ALL = BitSet.valueOf(new long[] {(1L << WIDTH) - 1});
    private static final BitSet THREE = BitSet.valueOf(new long[] {0b11010});

    private final WorkContext work = WorkContext.ofNode(1L << 30, Sizes.STANDARD);
    private final SplittableRandom random = new SplittableRandom(1);
    private final RunFormat format = RunFormat.valueOf(System.getProperty("format", "STRIPED"));
    private final Path path;
    private final CheckedFiles files;
    private final int rows;
    private final String cases;
    private int fileCount;

    private TraceBenchmark(Path path, int rows, String cases) {
        this.path = path;
        files = new CheckedFiles(new DiskFolder(path), _ -> {});
        this.rows = rows;
        this.cases = cases;
    }

    public static void main(String[] arguments) throws IOException {
        Path path = Files.createDirectories(Path.of(arguments[0]));
        var benchmark = new TraceBenchmark(path, Integer.parseInt(arguments[1]), arguments[2]);
        benchmark.batches();
        benchmark.traces("table", TABLE);
        benchmark.traces("index", INDEX);
        while (benchmark.fileCount > 0) {
            benchmark.files.folder().delete("run-" + --benchmark.fileCount);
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
        if (!cases.startsWith(name) && !cases.startsWith(".")) {
            return;
        }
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
        if (cases.contains("equal")) {
            Trace equal = Trace.empty(shape);
            for (int run = 0; run < 16; run++) {
                Trace added = Trace.empty(shape).insert(rowsOf(someIds(rows / 64), 1), work);
                equal = equal.attach(write(shape, added.withTombstones(ALL, work)));
            }
            reads(name + ", 16 equal runs", equal);
        }
    }

    private void reads(String name, Trace trace) {
        time(name + ", probe 3 columns", () -> lookUp(trace, someIds(200), THREE));
        time(name + ", probe all columns", () -> lookUp(trace, someIds(200), ALL));
        time(name + ", probe 5 keys at a time", () -> lookUp(trace, someIds(5), THREE));
        time(name + ", probe absent keys", () -> lookUp(trace, map(someIds(200), id -> id + 1), THREE));
        time(name + ", probe neighbours", () -> lookUp(trace, neighbours(random.nextInt(rows)), THREE));
        time(name + ", scan 3 columns", () -> count(trace.scan(PositionRange.ALL, THREE, work)));
        time(name + ", scan all columns", () -> count(trace.scan(PositionRange.ALL, ALL, work)));
        time(name + ", merge", () -> merge(trace));
        timeCold(
                name + ", cold, probe 1 key",
                () -> LongStream.range(0, 100)
                        .map(_ -> lookUp(trace, someIds(1), ALL))
                        .sum());
        timeCold(name + ", cold, probe 1000 keys", () -> lookUp(trace, someIds(1000), ALL));
        timeCold(name + ", cold, scan 3 columns", () -> count(trace.scan(PositionRange.ALL, THREE, work)));
        timeCold(name + ", cold, merge", () -> merge(trace));
    }

    private long merge(Trace trace) {
        var writer = new RunWriter(trace.shape(), work.sizes(), format, (_, _, _) -> {});
        BatchCursor merged = trace.merge(trace.runs(), work);
        for (WeightedBatch batch = merged.next(); batch != null; batch = merged.next()) {
            writer.add(batch);
        }
        return writer.finish().rows();
    }

    /** Prints the median of three rounds, each with the index on the heap and no file in the page cache. */
    private void timeCold(String name, LongSupplier piece) {
        var rounds = new double[3];
        long bytes = 0;
        for (int round = 0; round < rounds.length && name.matches(cases); round++) {
            var _ = piece.getAsLong();
            CheckedFiles.run(name, this::dropFromPageCache);
            long before = CheckedFiles.call(name, TraceBenchmark::bytesFromDisk);
            long start = System.nanoTime();
            long count = piece.getAsLong();
            rounds[round] = (double) (System.nanoTime() - start) / count;
            bytes = (CheckedFiles.call(name, TraceBenchmark::bytesFromDisk) - before) / count;
        }
        Arrays.sort(rounds);
        if (name.matches(cases)) {
            System.out.printf("%-42s %7.1f ns, %d bytes%n", name, rounds[1], bytes);
        }
    }

    private void dropFromPageCache() throws IOException {
        for (String file : files.folder().names()) {
            files.folder().sync(file);
            // That unmaps it.
            files.folder().rename(file, file);
            new ProcessBuilder("dd", "if=" + path.resolve(file), "iflag=nocache", "count=0")
                    .start()
                    .onExit()
                    .join();
        }
    }

    private static long bytesFromDisk() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith("read_bytes: "))
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                .sum();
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

    /** Prints the processor time of the best round, as others may use the machine. The piece of work returns how many rows or keys it took. */
    private void time(String name, LongSupplier piece) {
        if (!name.matches(cases)) {
            return;
        }
        ThreadMXBean clock = ManagementFactory.getThreadMXBean();
        double best = Double.MAX_VALUE;
        for (int round = 0; round < 12; round++) {
            long start = clock.getCurrentThreadCpuTime();
            long count = 0;
            while (clock.getCurrentThreadCpuTime() - start < 100_000_000) {
                count += piece.getAsLong();
            }
            best = Math.min(best, (double) (clock.getCurrentThreadCpuTime() - start) / count);
        }
        System.out.printf("%-42s %7.1f ns%n", name, best);
    }

    private Run write(BatchShape shape, BatchCursor batches) {
        var file = new RunFileWriter(new NewFile(files, "run-" + fileCount++, false, _ -> {}), format);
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

    private static String noteOf(long id) {
        var bytes = new byte[NOTE_BYTES / 2];
        new SplittableRandom(id).nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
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
            int bits = 3 * (column % 9) + 3;
            columns[column] = new Vector.Longs(
                    LongForm.INTEGER, map(ids, id -> new SplittableRandom(id + bits).nextLong(1L << bits)), null);
        }
        if (NOTE_BYTES > 0) {
            columns[WIDTH - 1] = Vectors.of(
                    Arrays.stream(ids).mapToObj(TraceBenchmark::noteOf).toArray(), ids.length);
        }
        return new WeightedBatch(columns, map(ids, _ -> weight), ids.length);
    }
}
