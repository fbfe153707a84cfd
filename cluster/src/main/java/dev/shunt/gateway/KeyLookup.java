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
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds which of many keys have rows, with one request to each node that leads some of them. */
record KeyLookup(Transport transport, Supplier<ClusterSnapshot> snapshots, CommitPoint atLeast) {
    /** Tries through a failover, and fails as a read does if the cluster cannot be read for longer. */
    Optional<Database.FoundKeys> find(Store.Table table, List<byte[]> keys) {
        long deadline = System.nanoTime() + CoordinatorLink.PATIENCE.toNanos();
        do {
            try (ClusterSnapshot snapshot = snapshots.get()) {
                return findAt(snapshot.frontier(), table, keys);
            } catch (SqlException e) {
                // No epoch can finish, and deleting rows may be how that is mended.
                if (e.state() == SqlState.INTERNAL_ERROR) {
                    return Optional.empty();
                }
                throw e;
            } catch (InterruptedException _) {
                throw CoordinatorLink.cancelled();
            } catch (ExecutionException _) {
                // The point was lost, and after the failover there will be another.
                if (!CoordinatorLink.pause()) {
                    throw CoordinatorLink.cancelled();
                }
            }
        } while (System.nanoTime() - deadline < 0);
        throw Loads.notCommitted("a node that has some of its keys cannot be reached; run it again");
    }

    /** The same, but first at a frontier that some read has just been given. It is not pinned, and so may be gone. */
    Optional<Database.FoundKeys> find(Store.Table table, List<byte[]> keys, ToCoordinator.Frontier recent) {
        try {
            return findAt(recent, table, keys).or(() -> find(table, keys));
        } catch (InterruptedException _) {
            throw CoordinatorLink.cancelled();
        } catch (ExecutionException _) {
            return find(table, keys);
        }
    }

    /** The newest epoch in which the table is not in the middle of a large load. */
    static Optional<Publication> readable(ToCoordinator.Frontier frontier, Store.Table table) {
        boolean loading = frontier.interim()
                .filter(epoch -> epoch.unfinished().contains(table.id()))
                .isPresent();
        return loading ? frontier.beforeLoad() : Optional.of(frontier.publication());
    }

    private Optional<Database.FoundKeys> findAt(ToCoordinator.Frontier frontier, Store.Table table, List<byte[]> keys)
            throws InterruptedException, ExecutionException {
        Optional<Publication> readable =
                readable(frontier, table).filter(epoch -> epoch.point().covers(atLeast));
        return readable.isEmpty()
                ? Optional.empty()
                : Optional.of(new Database.FoundKeys(
                        readable.get().point(), ask(readable.get().epoch(), frontier.leaders(), table, keys)));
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
            boolean[] answer = answers.get(own.getKey()).get();
            for (int i = 0; i < answer.length; i++) {
                present[own.getValue().get(i)] = answer[i];
            }
        }
        return present;
    }
}
