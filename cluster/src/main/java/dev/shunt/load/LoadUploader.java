package dev.shunt.load;

import dev.shunt.load.LoadFiles.Delivery;
import dev.shunt.loop.EventLoop;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.ToCoordinator.FindRoutes;
import dev.shunt.protocol.ToCoordinator.Routes;
import dev.shunt.replica.Followers;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Gets files flushed on enough nodes, trying through a failover. Each try asks the coordinator where they should go. */
public final class LoadUploader {
    private static final Duration PATIENCE = Duration.ofSeconds(12);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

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
     * Gives the files with only the holders that have them now, as nodes may have lost their disks or been drained during
     * a long transaction. Those that are left with too few are copied anew, one at a time.
     */
    CompletableFuture<List<LoadFile>> confirm(List<LoadFile> files, Routes routes, FindRoutes again) {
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
                        LoadFile found = file.heldBy(file.holders().stream()
                                .filter(node -> nodes.contains(node)
                                        && stocks.get(nodes.indexOf(node)).contains(file.name()))
                                .toList());
                        if (found.isDurableIn(routes.shape())) {
                            confirmed.add(CompletableFuture.completedFuture(found));
                        } else {
                            confirmed.add(copying.thenCompose(_ -> copy(file, routes, again)));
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

    /** A node whose disk hangs never answers. So once the copies are enough, the rest have only a short grace. */
    private CompletableFuture<LoadFile> deliverOnce(Delivery delivery, Routes routes) {
        LoadFile file = delivery.file();
        List<NodeId> nodes = routes.of(file.shards().getFirst());
        List<CompletableFuture<Boolean>> stores = nodes.stream()
                .map(node -> loadFiles.store(node, delivery).handle((_, failure) -> failure == null))
                .toList();
        Supplier<LoadFile> soFar = () -> file.heldBy(nodes.stream()
                .filter(node -> stores.get(nodes.indexOf(node)).getNow(false))
                .toList());
        CompletableFuture<Void> waited = CompletableFuture.allOf(stores.toArray(CompletableFuture[]::new));
        for (CompletableFuture<Boolean> store : stores) {
            var _ = store.thenRun(() -> {
                if (!waited.isDone() && soFar.get().isDurableIn(routes.shape())) {
                    loop.schedule(Followers.GRACE, () -> waited.complete(null));
                }
            });
        }
        return waited.thenApply(_ -> {
            LoadFile stored = soFar.get();
            if (!stored.isDurableIn(routes.shape())) {
                throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "too few nodes could keep its rows");
            }
            return stored;
        });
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
