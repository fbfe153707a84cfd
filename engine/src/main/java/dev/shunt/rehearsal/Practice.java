package dev.shunt.rehearsal;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.engine.Engine;
import dev.shunt.engine.EpochOutcome;
import dev.shunt.engine.FlowReader;
import dev.shunt.engine.build.BuildOrder;
import dev.shunt.engine.build.BuildResources;
import dev.shunt.engine.build.BuildStatus;
import dev.shunt.engine.guard.WorkLimit;
import dev.shunt.expression.Expression;
import dev.shunt.operator.table.ShardWrites;
import dev.shunt.query.operator.Interrupts;
import dev.shunt.storage.StateReader;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.trace.Run;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Two engines on the heap that take writes of a node's own base rows, with exchanges, seals and checkpoints. The JVM thus compiles what
 * real epochs need, for the values that they will meet. The calling thread runs it all, and nobody sees a result.
 */
public final class Practice implements AutoCloseable {
    private static final List<NodeId> NODES = List.of(new NodeId(0), new NodeId(1));
    private static final int BUILD_BYTES = 16 << 20;

    /** Each epoch writes one of so many slices of each table, and deletes a part of another. */
    private static final int SLICES = 8;

    private static final int EPOCHS_BETWEEN_CHECKPOINTS = 2;

    /** The first epochs take only one row in so many, so that a graph which multiplies rows shows that while they are few. */
    private static final List<Integer> FIRST_STRIDES = List.of(SLICES * SLICES * SLICES, SLICES * SLICES);

    /** An epoch fails if it changes more, beyond what its writes explain in each store. */
    private static final int MOST_ENTRIES_FOR_A_ROW = 20;

    private final Dataflow dataflow;
    private final Map<Store.Table, List<Object[]>> rows = new LinkedHashMap<>();
    private final List<MemoryState> states = new ArrayList<>();
    private final List<Engine> engines = new ArrayList<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private int epoch;

    /** Takes about so many bytes of rows from the replicas, which may be closed afterwards. */
    public Practice(EngineExercise exercise, Map<ShardId, ? extends StateReader> replicas, long bytes) {
        dataflow = exercise.dataflow();
        long bytesLeft = bytes;
        int tablesLeft = exercise.tables().size();
        for (var table : exercise.tables()) {
            bytesLeft -= read(table.store(), replicas, bytesLeft / tablesLeft--);
        }
        for (NodeId node : NODES) {
            states.add(new MemoryState());
            engines.add(new Engine(
                    node,
                    NODES,
                    Map.of(new ShardId(node.number()), states.getLast()),
                    (to, message) -> tasks.add(() -> engines.get(to.number()).receive(node, message)),
                    tasks::add,
                    new BuildResources(tasks::add, 1, BUILD_BYTES)
                            .within(Sandbox.MEMORY)
                            .sendingBy((to, message) ->
                                    tasks.add(() -> engines.get(to.number()).receiveBuilt(node, message)))));
        }
    }

    /** Returns the bytes that it kept. */
    private long read(Store.Table table, Map<ShardId, ? extends StateReader> replicas, long mostBytes) {
        List<Expression> slots = IntStream.range(0, table.missingValues().size())
                .<Expression>mapToObj(slot -> new Expression.Column(
                        slot, table.missingValues().get(slot).type()))
                .toList();
        var flow = new Flow(new Source.Stored(table.id()), Expression.TRUE, slots, Expression.ONE);
        var kept = new ArrayList<Object[]>();
        long bytes = 0;
        for (var replica : replicas.entrySet()) {
            try (RowCursor cursor = FlowReader.within(
                    List.of(), replica.getValue(), replica.getKey(), _ -> table, flow, Sandbox.lender())) {
                for (Object[] row = cursor.next(); row != null; row = cursor.next()) {
                    bytes += RowCodec.encode(row).length;
                    if (bytes > mostBytes) {
                        rows.put(table, kept);
                        return mostBytes;
                    }
                    kept.add(row.clone());
                }
            }
        }
        rows.put(table, kept);
        return bytes;
    }

    public int rowCount() {
        return rows.values().stream().mapToInt(List::size).sum();
    }

    /** About the most that its stores will take of the heap. */
    public long bytesAfterNextEpoch() {
        return storedBytes() * (epoch <= FIRST_STRIDES.size() ? SLICES + 1 : 2);
    }

    private long storedBytes() {
        return states.stream()
                .flatMap(state -> state.heldSpaces().stream().flatMap(space -> state.traces(space).values().stream()))
                .flatMap(trace -> trace.runs().stream())
                .mapToLong(Run::bytes)
                .sum();
    }

    /** Runs one epoch, and returns the number of its changes. It throws if it is interrupted, or passes a rehearsal's limits. */
    public int runEpoch() {
        var changes = new ArrayList<RowChange>();
        rows.forEach((table, own) -> addChanges(table, own, changes));
        Rehearser.guarded(() -> compute(changes));
        for (MemoryState state : states) {
            state.seal().close();
            if (epoch % EPOCHS_BETWEEN_CHECKPOINTS == 0) {
                state.checkpoint();
            }
        }
        return changes.size();
    }

    /** From the second pass on, a key gets the values of a neighbouring row, so that its write is an update. */
    private void addChanges(Store.Table table, List<Object[]> own, List<RowChange> changes) {
        int stride = epoch < FIRST_STRIDES.size() ? FIRST_STRIDES.get(epoch) : SLICES;
        for (int index = epoch % SLICES; index < own.size(); index += stride) {
            Object[] row = own.get((index + epoch / SLICES) % own.size()).clone();
            for (int slot : table.keyColumns()) {
                row[slot] = own.get(index)[slot];
            }
            changes.add(new RowChange(table.id(), keyOf(table, row), RowCodec.encode(row)));
        }
        for (int index = (epoch + 1) % SLICES; index < own.size(); index += 2 * stride) {
            changes.add(RowChange.delete(table.id(), keyOf(table, own.get(index))));
        }
    }

    private static byte[] keyOf(Store.Table table, Object[] row) {
        return KeyCodec.encode(
                table.keyColumns().stream().map(slot -> row[slot]).toArray());
    }

    private List<EpochOutcome> compute(List<RowChange> writes) {
        epoch++;
        BuildStatus agreed = engines.stream()
                .map(engine -> engine.poll(0))
                .reduce(BuildStatus::and)
                .orElseThrow();
        var order = BuildOrder.scanning(agreed, Integer.MAX_VALUE);
        WorkLimit limit = WorkLimit.of(writes.size(), (long) MOST_ENTRIES_FOR_A_ROW * rowCount())
                .allowing(Optional.empty());
        Map<ShardId, ShardWrites> changes = ShardWrites.byShard(writes, NODES.size());
        List<CompletableFuture<EpochOutcome>> outcomes = engines.stream()
                .map(engine -> engine.run(epoch, dataflow, changes, order, limit))
                .toList();
        while (!tasks.isEmpty()) {
            Interrupts.check();
            tasks.remove().run();
        }
        // If one has failed, the other waits for it.
        outcomes.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
        return outcomes.stream().map(CompletableFuture::resultNow).toList();
    }

    @Override
    public void close() {
        states.forEach(MemoryState::close);
    }
}
