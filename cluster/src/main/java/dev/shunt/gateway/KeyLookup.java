package dev.shunt.gateway;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.dataflow.Partitioner;
import dev.shunt.dataflow.Store;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Transport;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds which of many keys have rows, with one request to each node that leads some of them. */
record KeyLookup(Transport transport, Supplier<ClusterSnapshot> snapshots, CommitPoint atLeast) {
    /** Enough for a failover. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    Optional<Database.FoundKeys> find(Store.Table table, List<List<Object>> keys) {
        var task = new FutureTask<>(() -> findThroughFailover(table, keys));
        Thread.ofVirtual().start(task);
        try {
            return task.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            return Optional.empty();
        } catch (InterruptedException _) {
            throw CoordinatorLink.cancelled();
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof SqlException) {
                return Optional.empty();
            }
            throw new IllegalStateException(failure.getCause());
        } finally {
            task.cancel(true);
        }
    }

    private Optional<Database.FoundKeys> findThroughFailover(Store.Table table, List<List<Object>> keys)
            throws InterruptedException {
        while (true) {
            try (ClusterSnapshot snapshot = snapshots.get()) {
                ToCoordinator.Frontier frontier = snapshot.frontier();
                boolean loading = frontier.load()
                        .filter(load -> load.tables().contains(table.id()))
                        .isPresent();
                Optional<Publication> readable = loading ? frontier.beforeLoad() : Optional.of(frontier.publication());
                if (readable.isEmpty() || !readable.get().point().covers(atLeast)) {
                    return Optional.empty();
                }
                return Optional.of(new Database.FoundKeys(
                        readable.get().point(), ask(readable.get().epoch(), frontier.leaders(), table, keys)));
            } catch (ExecutionException _) {
                if (!CoordinatorLink.pause()) {
                    return Optional.empty();
                }
            }
        }
    }

    private boolean[] ask(EpochId epoch, List<NodeId> leaders, Store.Table table, List<List<Object>> keys)
            throws InterruptedException, ExecutionException {

        List<ToWorker.Key> located =
                keys.stream().map(key -> locate(key, leaders.size())).toList();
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
            boolean[] answer = answers.get(own.getKey()).get();
            for (int i = 0; i < answer.length; i++) {
                present[own.getValue().get(i)] = answer[i];
            }
        }
        return present;
    }

    private static ToWorker.Key locate(List<Object> values, int shardCount) {
        byte[] key = KeyCodec.encode(values);
        return new ToWorker.Key(
                new ShardId(Partitioner.shardOf(key, key.length, shardCount)), RowCodec.encode(values.toArray()));
    }
}
