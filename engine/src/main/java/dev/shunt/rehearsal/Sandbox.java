package dev.shunt.rehearsal;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.RowFailure;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.Engine;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.engine.FlowReader;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildResources;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.build.ScanGrant;
import dev.shunt.engine.guard.NodeLimit;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.engine.guard.ThreadMeter;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.operator.table.ShardWrites;
import dev.shunt.query.operator.Interrupts;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The real engine over two shards on the heap, run by the calling thread. Nothing else here knows how an engine is driven. */
final class Sandbox implements AutoCloseable {
    private static final int SHARDS = 2;
    private static final NodeId NODE = new NodeId(0);
    private static final int ROWS_OF_A_PIECE = 2_000;
    private static final int BUILD_BYTES = 64 << 20;

    /** A scan goes on beside the epochs, so their limit does not hold it back. */
    private static final int MOST_SCANNED_ROWS = 2_000_000;
    /** Joins of many to many can make millions of rows of a few dozen. */
    private static final WorkLimit LIMIT = new WorkLimit(0, 4_000_000);

    /** Its time is up when its thread is interrupted. */
    static final NodeLimit MEMORY =
            new NodeLimit(32 << 20, Duration.ofMinutes(1), Duration.ofMinutes(1), ThreadMeter.ofThisProcess());

    private final Map<ShardId, ShardState> states = new TreeMap<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Engine engine;
    private long epoch;
    private long scanRowsGranted;
    private Map<StoreId, Store> stores = Map.of();
    private List<RowFailure> failures = List.of();

    Sandbox() {
        IntStream.range(0, SHARDS).forEach(shard -> states.put(new ShardId(shard), new MemoryState()));
        var builds = new BuildResources(tasks::add, 1, BUILD_BYTES).within(MEMORY);
        engine = new Engine(NODE, Collections.nCopies(SHARDS, NODE), states, (_, _) -> {}, tasks::add, builds);
    }

    /** One epoch, in which fills stand still. */
    void write(Dataflow next, List<RowChange> changes) {
        run(next, changes, 0);
    }

    /** Finishes every fill. The changes are written once the fills have begun. */
    void fill(Dataflow next, List<RowChange> changes) {
        boolean filled = false;
        if (!changes.isEmpty()) {
            run(next, List.of(), 4);
            filled = run(next, changes, 0);
        }
        scanRowsGranted = 0;
        while (!filled) {
            filled = run(next, List.of(), ROWS_OF_A_PIECE);
        }
    }

    /** All rows of a table or view after the last epoch. Empty if the view fails. */
    Optional<List<Object[]>> read(Catalog.Readable readable) {
        if (failures.stream().anyMatch(failure -> readable.checks().contains(failure.check()))) {
            return Optional.empty();
        }
        var rows = new ArrayList<Object[]>();
        for (Flow flow : readable.flows()) {
            states.forEach((shard, state) -> rows.addAll(
                    PlainEvaluation.rowsOf(FlowReader.within(List.of(), state, shard, stores::get, flow, lender()))));
        }
        return Optional.of(rows);
    }

    /** A window that no store reads is computed only when it is read, so no epoch has met its largest partition. */
    static LongConsumer lender() {
        var lent = new AtomicLong();
        return bytes -> {
            if (lent.addAndGet(bytes) > MEMORY.bytes() && bytes > 0) {
                throw new SqlException(SqlState.OUT_OF_MEMORY, "too much memory for a rehearsal");
            }
        };
    }

    private boolean run(Dataflow next, List<RowChange> changes, long fillRows) {
        Map<ShardId, ShardWrites> byShard = ShardWrites.byShard(changes, SHARDS);
        EpochOutcome outcome = await(engine.run(
                ++epoch, next, byShard, new BuildOrder(engine.poll(0), ScanGrant.NONE, fillRows > 0, Set.of()), LIMIT));
        if (fillRows > 0) {
            compute();
        }
        stores = next.storesById();
        failures = outcome.failures();
        return outcome.filled();
    }

    /** Lets the running backfills go as far as they can without an epoch. */
    private void compute() {
        BuildStatus status = engine.poll(0);
        while (status.computing() && !status.wantsEpoch() && status.computed().isEmpty()) {
            scanRowsGranted += ROWS_OF_A_PIECE;
            if (scanRowsGranted > MOST_SCANNED_ROWS) {
                throw new CompletionException(new StoreFailure(List.of()));
            }
            engine.poll(ROWS_OF_A_PIECE);
            while (!tasks.isEmpty()) {
                Interrupts.check();
                tasks.remove().run();
            }
            status = engine.poll(0);
        }
    }

    private <T> T await(CompletableFuture<T> result) {
        while (!result.isDone()) {
            Interrupts.check();
            tasks.remove().run();
        }
        return result.join();
    }

    @Override
    public void close() {
        states.values().forEach(ShardState::close);
    }
}
