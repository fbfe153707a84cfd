package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.epoch.Pace;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.database.CommitPoint;
import dev.shunt.ledger.LoadLocks;
import dev.shunt.ledger.Step;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FindRoutes;
import dev.shunt.protocol.ToCoordinator.Routes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Opens loads, says where their files should go, and abandons those that no gateway names any more. */
public final class LoadKeeper {
    /** Longer than a gateway is cut off or paused for in a fault that its clients would sit out. */
    private static final Duration ABANDON_AFTER = Duration.ofSeconds(20);
    /** For one that has reserved its place, and so keeps the writers of its keys waiting. */
    private static final Duration ABANDON_RESERVED_AFTER = Duration.ofSeconds(3);
    /** As long as a client may be silent in a transaction. */
    private static final Duration HASHES_WANTED_FOR = Duration.ofMinutes(10);
    /** However costly the graph is, smaller files would not be worth their flushes. */
    private static final long LEAST_FILE_ROWS = 4_000;

    private final LeaderTerm term;
    private final Roster roster;
    private final Pace pace;
    private final Map<Long, Duration> lastNamedAt = new HashMap<>();
    private long lastOffered;
    private Optional<Duration> readToWriteAt = Optional.empty();

    public LoadKeeper(LeaderTerm term, Roster roster, Pace pace) {
        this.term = term;
        this.roster = roster;
        this.pace = pace;
    }

    /** Loads then put the hashes of their keys into the log, which a bulk load into a new cluster is spared. */
    public void expectReadingWrites() {
        readToWriteAt = Optional.of(term.loop().now());
    }

    public CompletableFuture<Routes> route(FindRoutes request) {
        List<NodeId> usable = roster.withoutSlow(term.shape().staying().stream()
                .filter(roster.usable()::contains)
                .toList());
        if (!roster.isSettled() || usable.isEmpty() || term.state().generation().number() == 0) {
            throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the coordinator has not yet heard from the nodes");
        }
        // Once it is committed, its rows must fit into checkpoints beside its files.
        if (roster.isDiskFull(request.bytes() * term.shape().replicaCount() / usable.size())) {
            throw new SqlException(SqlState.DISK_FULL, "the write was not committed: a node's disk is full");
        }
        if (request.load().isEmpty()) {
            // Nodes may have the files of loads that a vouch gave up.
            lastOffered = Math.max(lastOffered, term.followsAVouch() ? term.number() : 0);
            lastOffered =
                    Math.max(lastOffered, term.ledger().loads().keptFiles().lastLoad()) + 1;
            Routes routes = routes(lastOffered, usable);
            return term.append(new Step.OpenLoad(lastOffered)).handle((verdict, failure) -> {
                if (failure != null || !verdict.applied()) {
                    throw LeaderTerm.notCoordinator();
                }
                return routes;
            });
        }
        // A deposed coordinator may not have heard of the load yet, which is no reason to give it up.
        long load = request.load().get();
        if (load <= term.ledger().loads().keptFiles().lastLoad()
                && !term.ledger().loads().openLoads().contains(load)) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the write was not committed: its node was out of touch for too long; run it again");
        }
        return CompletableFuture.completedFuture(routes(load, usable));
    }

    public boolean isAwaited(CommitPoint from) {
        return term.ledger()
                .loads()
                .unpublishedLargeLoadAfter(from)
                .filter(load ->
                        roster.clientWork().anyMatch(work -> work.openLoads().contains(load)))
                .isPresent();
    }

    /** False while another large load is under way, or a migration waits for its turn between two. */
    boolean canReserve(ToCoordinator.Reserve request) {
        return !(term.ledger().loads().hasLargeLoad() || term.hasMigrationWaitingForLoads())
                || term.ledger().loads().reservingLoad().equals(Optional.of(request.load()));
    }

    CompletableFuture<Boolean> reserve(ToCoordinator.Reserve request) {
        if (!canReserve(request)) {
            return CompletableFuture.completedFuture(false);
        }
        return term.append(new Step.ReserveLoad(request.load(), request.bounds()))
                .handle((verdict, failure) -> {
                    if (failure != null) {
                        throw LeaderTerm.notCoordinator();
                    }
                    return verdict.applied();
                });
    }

    public void review() {
        List<Long> open = term.ledger().loads().openLoads();
        lastNamedAt.keySet().retainAll(open);
        if (open.isEmpty()) {
            return;
        }
        Duration now = term.loop().now();
        roster.clientWork().forEach(work -> work.openLoads().forEach(load -> lastNamedAt.put(load, now)));
        for (long load : open) {
            Duration patience = term.ledger().loads().reservingLoad().equals(Optional.of(load))
                    ? ABANDON_RESERVED_AFTER
                    : ABANDON_AFTER;
            if (now.minus(lastNamedAt.computeIfAbsent(load, _ -> now)).compareTo(patience) > 0) {
                lastNamedAt.remove(load);
                var _ = term.append(new Step.AbandonLoad(load));
            }
        }
    }

    private Routes routes(long load, List<NodeId> usable) {
        var holders = new HashMap<NodeId, List<NodeId>>();
        return new Routes(
                load,
                term.shape(),
                usable,
                term.state().generation().leaders().stream()
                        .map(leader -> holders.computeIfAbsent(leader, _ -> holdersFor(leader, usable)))
                        .toList(),
                Math.min(
                        term.limits().epochRows(),
                        Math.max(pace.window().rowsOfAFullEpoch() / 2, LEAST_FILE_ROWS * usable.size())),
                readToWriteAt
                        .filter(at -> term.loop().since(at).compareTo(HASHES_WANTED_FOR) < 0)
                        .isPresent(),
                term.ledger().loads().locks().map(LoadLocks::bounds).orElse(List.of()));
    }

    /** The leader and the nodes after it, on other hosts where there are any, so that all get an equal share. */
    private List<NodeId> holdersFor(NodeId leader, List<NodeId> usable) {
        ClusterShape shape = term.shape();
        var rest = new ArrayList<>(usable);
        rest.sort(Comparator.comparing(node -> node.compareTo(leader) < 0));
        var holders = new ArrayList<NodeId>();
        while (holders.size() < shape.replicaCount() && !rest.isEmpty()) {
            holders.add(Collections.min(rest, Comparator.comparingLong(node -> shape.neighbours(node, holders))));
            rest.remove(holders.getLast());
        }
        return holders;
    }
}
