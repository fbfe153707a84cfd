package dev.shunt.gateway;

import dev.shunt.database.Database.FoundKeys;
import dev.shunt.database.Database.TableKeys;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FindPending;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToCoordinator.HashedKeys;
import dev.shunt.protocol.ToCoordinator.Pending;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/**
 * Finds which of many keys have rows after all acknowledged writes. It reads the newest epoch, with one request to each node
 * that leads some of them, and lays the writes that are still to be computed over that.
 *
 * <p>A large load is left out until it has ended, as it is from reads. But a DELETE comes after it, so a key that it
 * puts has a row. The lookup waits for a key of which it cannot tell what the load leaves.
 */
final class KeyLookup {
    /** Looking more up in vain would cost more than the round trip that it may save. */
    private static final int MOST_KEYS_ASKED_EARLY = 1_000;

    private final Transport transport;
    private final CoordinatorLink coordinator;
    private final Pins pins;
    private final PendingRows pendingRows;
    private final Supplier<Catalog> catalog;
    private final Supplier<ClusterShape> shape;
    private volatile Optional<Frontier> lastFrontier = Optional.empty();

    KeyLookup(
            Transport transport,
            CoordinatorLink coordinator,
            Pins pins,
            PendingRows pendingRows,
            Supplier<Catalog> catalog,
            Supplier<ClusterShape> shape) {
        this.transport = transport;
        this.coordinator = coordinator;
        this.pins = pins;
        this.pendingRows = pendingRows;
        this.catalog = catalog;
        this.shape = shape;
    }

    /** Tries through a failover, and fails as a read does if the cluster cannot be read for longer. */
    FoundKeys find(List<TableKeys> keys, Optional<RemoteLocks.Request> locks) {
        List<HashedKeys> hashed = new ArrayList<>();
        keys.forEach(some -> hashed.add(HashedKeys.of(some.table().id(), some.keys())));
        Optional<RemoteLocks.Request> wanted = locks;
        long deadline = System.nanoTime() + CoordinatorLink.PATIENCE.toNanos();
        for (int failures = 0; failures < 2 || System.nanoTime() - deadline < 0; ) {
            Pins.Asking asking = pins.beginAsking();
            try {
                Optional<KeyQuestions> early = askEarly(keys);
                var question = new FindPending(hashed, wanted.map(RemoteLocks.Request::message));
                Optional<Pending> answer =
                        RemoteLocks.unlessLocked(() -> coordinator.ask(ToCoordinator.PENDING, question));
                if (answer.isEmpty()) {
                    continue;
                }
                Pending pending = answer.get();
                lastFrontier = pending.frontier();
                if (wanted.isPresent()) {
                    wanted.get().granted().run();
                    wanted = Optional.empty();
                    deadline = System.nanoTime() + CoordinatorLink.PATIENCE.toNanos();
                }
                if (pending.locked().length == 0) {
                    boolean[] present = presentAfter(pending, keys, early);
                    pending.loaded().ifPresent(loaded -> addLoaded(present, hashed, loaded));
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

    /** The epoch is mostly that of the last lookup, so the leaders need not wait for the coordinator to say so. */
    private Optional<KeyQuestions> askEarly(List<TableKeys> tables) {
        return lastFrontier
                .filter(frontier -> countOf(tables) <= MOST_KEYS_ASKED_EARLY
                        && pins.knowsNoneAfter(frontier.publication().epoch()))
                .map(frontier -> KeyQuestions.Where.at(
                        frontier, tables.stream().map(some -> some.table().id()).toList()))
                .map(where -> new KeyQuestions(transport, where, tables, _ -> true));
    }

    private boolean[] presentAfter(Pending pending, List<TableKeys> tables, Optional<KeyQuestions> early)
            throws InterruptedException, ExecutionException {
        List<NodeId> leaders = pending.frontier().map(Frontier::leaders).orElse(List.of());
        var inBacklog = new ArrayList<Boolean>();
        for (TableKeys some : tables) {
            Collections.addAll(
                    inBacklog,
                    pendingRows.find(
                            some.table().id(),
                            some.keys(),
                            pending.writes(),
                            shape.get().shardCount(),
                            leaders));
        }
        Boolean[] known = inBacklog.toArray(Boolean[]::new);
        if (inBacklog.contains(null)) {
            Frontier frontier = pending.frontier()
                    .orElseThrow(() -> new SqlException(
                            SqlState.INTERNAL_ERROR,
                            "the rows cannot be counted, as an internal error stops all epochs; see the nodes' logs"));
            var where = KeyQuestions.Where.at(frontier, pending.tables());
            early.filter(asked -> asked.where().equals(where))
                    .orElseGet(() -> new KeyQuestions(transport, where, tables, place -> known[place] == null))
                    .complete(known, pins::isRelieved);
        }
        var present = new boolean[known.length];
        for (int place = 0; place < known.length; place++) {
            present[place] = known[place];
        }
        return present;
    }

    private static int countOf(List<TableKeys> tables) {
        return tables.stream().mapToInt(some -> some.keys().size()).sum();
    }

    private static void addLoaded(boolean[] present, List<HashedKeys> tables, long[] loaded) {
        var hashes = new LongOpenHashSet(loaded);
        int place = 0;
        for (HashedKeys keys : tables) {
            for (long hash : keys.hashes()) {
                present[place++] |= hashes.contains(hash);
            }
        }
    }
}
