package dev.shunt.gateway;

import dev.shunt.database.Database.FoundKeys;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Partitioner;
import dev.shunt.dataflow.Store;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FindPending;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToCoordinator.Pending;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.WritePart;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds which of many keys have rows after all acknowledged writes. It reads the newest epoch, with one request to each node
 * that leads some of them, and lays the writes that are still to be computed over that.
 *
 * <p>A large load is left out until it has ended, as it is from reads. As in PostgreSQL, a key that it will add has no row
 * yet, and the lookup waits for a row that it changes.
 */
record KeyLookup(
        Transport transport,
        CoordinatorLink coordinator,
        Pins pins,
        PendingRows pendingRows,
        Supplier<Catalog> catalog,
        Supplier<ClusterShape> shape) {

    /** Tries through a failover, and fails as a read does if the cluster cannot be read for longer. */
    FoundKeys find(Store.Table table, List<byte[]> keys) {
        while (true) {
            Optional<FoundKeys> found = findUnlessLocked(table, keys);
            if (found.isPresent()) {
                return found.get();
            } else if (!CoordinatorLink.pause()) {
                throw CoordinatorLink.cancelled();
            }
        }
    }

    private Optional<FoundKeys> findUnlessLocked(Store.Table table, List<byte[]> keys) {
        long deadline = System.nanoTime() + CoordinatorLink.PATIENCE.toNanos();
        for (int attempt = 0; attempt < 2 || System.nanoTime() - deadline < 0; attempt++) {
            try {
                return attempt(table, keys);
            } catch (InterruptedException _) {
                throw CoordinatorLink.cancelled();
            } catch (ExecutionException _) {
                requireLive(table);
                // The point or a file was lost, and after the failover or the checkpoint there will be another point.
                if (!CoordinatorLink.pause()) {
                    throw CoordinatorLink.cancelled();
                }
            }
        }
        throw Loads.notCommitted("a node that has some of its keys cannot be reached; run it again");
    }

    /** The keys of a table that has been dropped will never be found, however long one waits. */
    private void requireLive(Store.Table table) {
        if (catalog.get().tables().values().stream()
                .noneMatch(live -> live.store().id().equals(table.id()))) {
            throw Loads.notCommitted("its table was dropped or redefined meanwhile; run it again");
        }
    }

    private Optional<FoundKeys> attempt(Store.Table table, List<byte[]> keys)
            throws InterruptedException, ExecutionException {
        Pending pending;
        var present = new boolean[keys.size()];
        Pins.Asking asking = pins.beginAsking();
        try {
            pending = coordinator.ask(ToCoordinator.PENDING, FindPending.of(table.id(), keys));
            if (pending.frontier().isPresent()) {
                Frontier frontier = pending.frontier().get();
                present = ask(
                        frontier.publication().epoch(),
                        frontier.leaders(),
                        (Store.Table) table.shapeFor(pending.table()),
                        keys);
            }
        } finally {
            pins.endAsking(asking);
        }
        Boolean[] later = pendingRows.find(
                table.id(),
                keys,
                pending.writes(),
                shape.get().shardCount(),
                pending.frontier().map(Frontier::leaders).orElse(List.of()));
        for (int i = 0; i < present.length; i++) {
            if (later[i] != null) {
                present[i] = later[i];
            } else if (pending.frontier().isEmpty()) {
                throw new SqlException(
                        SqlState.INTERNAL_ERROR,
                        "the rows cannot be counted, as an internal error stops all epochs; see the nodes' logs");
            }
        }
        var locked = new LongOpenHashSet(pending.locked());
        for (int i = 0; i < present.length && !locked.isEmpty(); i++) {
            if (present[i] && locked.contains(WritePart.keyHash(table.id(), keys.get(i)))) {
                return Optional.empty();
            }
        }
        return Optional.of(new FoundKeys(pending.upTo(), present));
    }

    private boolean[] ask(EpochId epoch, List<NodeId> leaders, Store.Table table, List<byte[]> keys)
            throws InterruptedException, ExecutionException {

        List<ToWorker.Key> located = keys.stream()
                .map(key -> new ToWorker.Key(new ShardId(Partitioner.shardOf(key, key.length, leaders.size())), key))
                .toList();
        Map<NodeId, List<Integer>> places = IntStream.range(0, keys.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        place -> leaders.get(located.get(place).shard().number())));
        var answers = new HashMap<NodeId, CompletableFuture<boolean[]>>();
        places.forEach((node, own) -> answers.put(
                node,
                transport.call(
                        node,
                        ToWorker.FIND_KEYS,
                        new ToWorker.FindKeys(
                                epoch, table, own.stream().map(located::get).toList()))));
        var present = new boolean[keys.size()];
        for (Map.Entry<NodeId, List<Integer>> own : places.entrySet()) {
            boolean[] answer = ShardReplies.await(own.getKey(), answers.get(own.getKey()), pins::isRelieved);
            for (int i = 0; i < answer.length; i++) {
                present[own.getValue().get(i)] = answer[i];
            }
        }
        return present;
    }
}
