package dev.shunt.gateway;

import dev.shunt.database.Database.FoundKeys;
import dev.shunt.database.Database.TableKeys;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FindPending;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToCoordinator.HashedKeys;
import dev.shunt.protocol.ToCoordinator.Pending;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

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
    FoundKeys find(List<TableKeys> keys, Optional<RemoteLocks.Request> locks) {
        List<HashedKeys> hashed = new ArrayList<>();
        keys.forEach(some -> hashed.add(HashedKeys.of(some.table().id(), some.keys())));
        Optional<RemoteLocks.Request> wanted = locks;
        long deadline = System.nanoTime() + CoordinatorLink.PATIENCE.toNanos();
        for (int failures = 0; failures < 2 || System.nanoTime() - deadline < 0; ) {
            Pins.Asking asking = pins.beginAsking();
            try {
                Pending pending = coordinator.ask(
                        ToCoordinator.PENDING, new FindPending(hashed, wanted.map(RemoteLocks.Request::message)));
                if (wanted.isPresent()) {
                    wanted.get().granted().run();
                    wanted = Optional.empty();
                    deadline = System.nanoTime() + CoordinatorLink.PATIENCE.toNanos();
                }
                boolean[] present = presentAfter(pending, keys);
                if (!isAnyLocked(present, hashed, pending)) {
                    return new FoundKeys(pending.upTo(), present);
                }
                failures = 0;
                deadline = System.nanoTime() + CoordinatorLink.PATIENCE.toNanos();
            } catch (InterruptedException _) {
                throw CoordinatorLink.cancelled();
            } catch (ExecutionException _) {
                // The point or a file was lost, and after the failover or the checkpoint there will be another point.
                keys.forEach(some -> requireLive(some.table()));
                failures++;
            } finally {
                pins.endAsking(asking);
            }
            if (!CoordinatorLink.pause()) {
                throw CoordinatorLink.cancelled();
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

    private boolean[] presentAfter(Pending pending, List<TableKeys> tables)
            throws InterruptedException, ExecutionException {
        List<NodeId> leaders = pending.frontier().map(Frontier::leaders).orElse(List.of());
        var present =
                new boolean[tables.stream().mapToInt(some -> some.keys().size()).sum()];
        int place = 0;
        var questions = new HashMap<NodeId, Question>();
        for (int number = 0; number < tables.size(); number++) {
            List<byte[]> keys = tables.get(number).keys();
            Boolean[] later = pendingRows.find(
                    tables.get(number).table().id(),
                    keys,
                    pending.writes(),
                    shape.get().shardCount(),
                    leaders);
            for (int i = 0; i < later.length; i++) {
                if (later[i] == null) {
                    if (leaders.isEmpty()) {
                        throw new SqlException(
                                SqlState.INTERNAL_ERROR,
                                "the rows cannot be counted, as an internal error stops all epochs; see the nodes' logs");
                    }
                    RowChange key = RowChange.delete(pending.tables().get(number), keys.get(i));
                    Question question = questions.computeIfAbsent(
                            leaders.get(key.shard(leaders.size())),
                            _ -> new Question(new ChangeBlock.Builder(), new IntArrayList()));
                    question.keys.add(key);
                    question.places.add(place);
                }
                present[place++] = later[i] != null && later[i];
            }
        }
        var answers = new HashMap<NodeId, CompletableFuture<boolean[]>>();
        questions.forEach((node, question) -> answers.put(
                node,
                transport.call(
                        node,
                        ToWorker.FIND_KEYS,
                        new ToWorker.FindKeys(
                                pending.frontier().orElseThrow().publication().epoch(),
                                leaders.size(),
                                question.keys.build()))));
        for (Map.Entry<NodeId, Question> asked : questions.entrySet()) {
            boolean[] answer = ShardReplies.await(asked.getKey(), answers.get(asked.getKey()), pins::isRelieved);
            for (int i = 0; i < answer.length; i++) {
                present[asked.getValue().places.getInt(i)] = answer[i];
            }
        }
        return present;
    }

    /** The keys that one node is asked for, and their places among all. */
    private record Question(ChangeBlock.Builder keys, IntArrayList places) {}

    private static boolean isAnyLocked(boolean[] present, List<HashedKeys> tables, Pending pending) {
        var locked = new LongOpenHashSet(pending.locked());
        int place = 0;
        for (HashedKeys table : tables) {
            for (long hash : table.hashes()) {
                if (present[place++] && locked.contains(hash)) {
                    return true;
                }
            }
        }
        return false;
    }
}
