package dev.shunt.load;

import dev.shunt.load.LoadFiles.Delivery;
import dev.shunt.loop.EventLoop;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.ToCoordinator.FindRoutes;
import dev.shunt.protocol.ToCoordinator.Routes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Gets files flushed on enough nodes, trying through a failover. Each try asks the coordinator where they should go. */
public final class LoadUploader {
    private static final Duration PATIENCE = Duration.ofSeconds(12);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration CHECK_PATIENCE = Duration.ofSeconds(1);
    private static final long CHECKED_BYTES_EACH_MILLISECOND = 20_000;

    private final EventLoop loop;
    private final LoadFiles loadFiles;
    private final Function<FindRoutes, CompletableFuture<Routes>> coordinator;

    /** {@code coordinator} makes one try. */
    public LoadUploader(
            EventLoop loop, LoadFiles loadFiles, Function<FindRoutes, CompletableFuture<Routes>> coordinator) {
        this.loop = loop;
        this.loadFiles = loadFiles;
        this.coordinator = coordinator;
    }

    CompletableFuture<Routes> routes(FindRoutes request) {
        return persist(() -> coordinator.apply(request));
    }

    /** Gives the file with its holders, once they are enough. {@code routes} serve for the first try. */
    CompletableFuture<LoadFile> deliver(Delivery delivery, Routes routes, FindRoutes again) {
        return deliverOnce(delivery, routes)
                .exceptionallyCompose(_ ->
                        persist(() -> coordinator.apply(again).thenCompose(newer -> deliverOnce(delivery, newer))));
    }

    /**
     * Has the holders read their copies, so that {@link #confirm} counts none that is damaged. Gives those that have read them. It never
     * fails, and waits for a slow disk only while some file has too few copies on the others.
     */
    public CompletableFuture<Set<NodeId>> check(List<LoadFile> files, ClusterShape shape, Collection<NodeId> usable) {
        Set<NodeId> done = ConcurrentHashMap.newKeySet();
        var enough = new CompletableFuture<Void>();
        var checks = new ArrayList<CompletableFuture<Void>>();
        for (NodeId node : usable) {
            List<LoadFile> held =
                    files.stream().filter(file -> file.holders().contains(node)).toList();
            if (!held.isEmpty()) {
                CompletableFuture<Void> check = loadFiles
                        .check(node, held)
                        .thenRun(() -> {
                            done.add(node);
                            if (files.stream().allMatch(file -> shape.areEnough(among(done, file)))) {
                                enough.complete(null);
                            }
                        })
                        .exceptionally(_ -> null);
                long bytes = held.stream().mapToLong(LoadFile::bytes).sum();
                loop.schedule(
                        CHECK_PATIENCE.plusMillis(bytes / CHECKED_BYTES_EACH_MILLISECOND),
                        () -> Futures.forward(enough, check));
                checks.add(check);
            }
        }
        return Futures.all(checks).thenApply(_ -> Set.copyOf(done));
    }

    private static List<NodeId> among(Set<NodeId> nodes, LoadFile file) {
        return file.holders().stream().filter(nodes::contains).toList();
    }

    /**
     * Gives the files with only the holders that have them now, as nodes may have lost their disks or been drained during
     * a long transaction. Those that are left with too few are copied anew, one at a time.
     */
    public CompletableFuture<List<LoadFile>> confirm(long load, List<LoadFile> files) {
        var request = new FindRoutes(Optional.of(load), 0);
        return routes(request).thenCompose(routes -> confirm(files, Set.copyOf(routes.usable()), routes, request));
    }

    /** A copy on another node than the {@code checked} ones is kept, but does not make a file's copies enough. */
    CompletableFuture<List<LoadFile>> confirm(
            List<LoadFile> files, Set<NodeId> checked, Routes routes, FindRoutes again) {
        List<NodeId> nodes = routes.usable();
        return Futures.all(nodes.stream()
                        .map(node -> loadFiles
                                .list(node, routes.load())
                                .handle((names, failure) -> failure == null ? Set.copyOf(names) : Set.of()))
                        .toList())
                .thenCompose(stocks -> {
                    var confirmed = new ArrayList<CompletableFuture<LoadFile>>();
                    CompletableFuture<?> copying = CompletableFuture.completedFuture(null);
                    for (LoadFile file : files) {
                        LoadFile found = file.heldBy(nodes.stream()
                                .filter(node -> stocks.get(nodes.indexOf(node)).contains(file.name()))
                                .toList());
                        if (routes.shape().areEnough(among(checked, found))) {
                            confirmed.add(CompletableFuture.completedFuture(found));
                        } else {
                            LoadFile sources =
                                    file.heldBy(Stream.concat(found.holders().stream(), file.holders().stream())
                                            .distinct()
                                            .toList());
                            confirmed.add(copying.thenCompose(_ -> copy(sources, routes, again)));
                            copying = confirmed.getLast();
                        }
                    }
                    return Futures.all(confirmed);
                });
    }

    private CompletableFuture<LoadFile> copy(LoadFile file, Routes routes, FindRoutes again) {
        return persist(() -> loadFiles.read(file, routes.usable()))
                .thenCompose(changes -> deliver(new Delivery(file, changes), routes, again));
    }

    private CompletableFuture<LoadFile> deliverOnce(Delivery delivery, Routes routes) {
        LoadFile file = delivery.file();
        return new FileSpread(loop, routes, node -> loadFiles.store(node, delivery))
                .to(routes.of(file.shards().getFirst()))
                .thenApply(file::heldBy);
    }

    private <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> attempt) {
        var result = new CompletableFuture<T>();
        persist(attempt, loop.now(), result);
        return result;
    }

    private <T> void persist(Supplier<CompletableFuture<T>> attempt, Duration since, CompletableFuture<T> result) {
        loop.await(attempt.get(), result::complete, failure -> {
            if (failure instanceof SqlException refusal && refusal.state() != SqlState.CLUSTER_UNAVAILABLE) {
                result.completeExceptionally(refusal);
            } else if (loop.since(since).compareTo(PATIENCE) > 0) {
                result.completeExceptionally(new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "the write was not committed: " + failure.getMessage()));
            } else {
                loop.schedule(RETRY_DELAY, () -> persist(attempt, since, result));
            }
        });
    }
}
