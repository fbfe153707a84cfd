package dev.shunt.operator.ranking;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.Sizes;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.testing.Batches;
import dev.shunt.trace.Trace;
import dev.shunt.value.LongForm;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import dev.shunt.value.vector.Vector;
import dev.shunt.work.WorkContext;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Times one shard's ranking or window of a million rows, in files: a backfill's attach, a scan, and epochs that append to random
 * partitions. It prints the thread's CPU time. An argument keeps only the cases whose line starts with it.
 */
final class RankingBenchmark {
    private static final int ROWS = 1_000_000;
    private static final int EPOCHS = 600;
    private static final int CHANGES = 100;
    private static final int EPOCHS_PER_CHECKPOINT = 12;

    /** The partition, the time, a price and a name. */
    private static final List<Type> FED = List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT);

    private static final Expression TIME = new Expression.Column(1, Type.BIGINT);
    private static final Expression PRICE = new Expression.Column(2, Type.BIGINT);
    private static final Object[] NAMES = {"web", "app", "shop", "phone"};

    private final SplittableRandom random = new SplittableRandom(1);
    private long time;

    public static void main(String[] arguments) {
        List<SortKey> byTime = List.of(new SortKey(TIME, false, false));
        var stores = new LinkedHashMap<String, Store.Ranking>();
        stores.put(
                "latest",
                RankingRig.ranking(1, RankKind.ROW_NUMBER, List.of(new SortKey(TIME, true, true)), OptionalLong.of(1)));
        stores.put(
                "top 10",
                RankingRig.ranking(
                        1, RankKind.ROW_NUMBER, List.of(new SortKey(PRICE, true, true)), OptionalLong.of(10)));
        stores.put("row_number", RankingRig.ranking(1, RankKind.ROW_NUMBER, byTime, OptionalLong.empty()));
        stores.put("lag", window(byTime, WindowCall.Kind.FIRST, Frame.rows(Frame.Bound.at(-1), Frame.Bound.at(-1))));
        stores.put(
                "running sum",
                window(
                        byTime,
                        WindowCall.Kind.SUM,
                        new Frame(Frame.Unit.RANGE, Frame.Bound.UNBOUNDED, Frame.Bound.CURRENT, Zone.UTC.name())));
        System.out.println(
                "store | rows of a partition | attach, ns a row | scan, ns a row | append, ns | rows read for one");
        stores.forEach((name, store) -> {
            for (int partitionRows : new int[] {3, 30, 10_000}) {
                String line = name + " | " + partitionRows + " | ";
                if (arguments.length == 0 || line.startsWith(arguments[0])) {
                    var _ = new RankingBenchmark().run(store, ROWS / partitionRows);
                    System.out.println(line + new RankingBenchmark().run(store, ROWS / partitionRows));
                }
            }
        });
    }

    private static Store.Ranking window(List<SortKey> order, WindowCall.Kind kind, Frame frame) {
        return RankingRig.window(1, order, List.of(new WindowCall(kind, PRICE, frame, 1L, Type.BIGINT)));
    }

    private String run(Store.Ranking store, int partitions) {
        WorkContext work = WorkContext.ofNode(1L << 30, Sizes.STANDARD);
        var rig = new RankingRig(store, FED, work);
        Map<String, Trace> all = rig.additions(rows(ROWS, partitions));
        long attach = nanos(() -> rig.attach(all));
        rig.seal(true);
        long scan = nanos(() -> {
            BatchCursor rows = rig.rows().read(List.of(PositionRange.ALL), Batches.allColumns(), work);
            while (rows.next() != null) {
                work.check();
            }
        });
        long appending = 0;
        long read = work.rowsRead();
        for (int epoch = 1; epoch <= EPOCHS; epoch++) {
            Map<String, Trace> added = rig.additions(rows(CHANGES, partitions));
            appending += nanos(() -> rig.apply(added, Batches.allColumns()));
            rig.seal(epoch % EPOCHS_PER_CHECKPOINT == 0);
        }
        long changes = (long) EPOCHS * CHANGES;
        return "%d | %d | %,d | %d"
                .formatted(attach / ROWS, scan / ROWS, appending / changes, (work.rowsRead() - read) / changes);
    }

    private WeightedBatch rows(int count, int partitions) {
        Vector[] columns = {
            longs(random.longs(count, 0, partitions)),
            longs(LongStream.range(time, time + count)),
            longs(random.longs(count, 0, 100_000)),
            new Vector.Coded(NAMES, random.ints(count, 0, NAMES.length).toArray())
        };
        time += count;
        return new WeightedBatch(
                columns, LongStream.generate(() -> 1).limit(count).toArray(), count);
    }

    private static Vector longs(LongStream values) {
        return new Vector.Longs(LongForm.INTEGER, values.toArray(), null);
    }

    private static long nanos(Runnable work) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        work.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }
}
