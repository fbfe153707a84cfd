package dev.shunt.gateway;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.transport.Codec;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The newest version of the graph that this node has fetched. */
final class LayoutCache {
    record Version(long number, Catalog catalog, Map<StoreId, Store> stores) {}

    private final CoordinatorLink coordinator;
    private final AtomicBoolean prefetching = new AtomicBoolean();
    private volatile Version newest = new Version(0, Catalog.EMPTY, Map.of());

    LayoutCache(CoordinatorLink coordinator) {
        this.coordinator = coordinator;
    }

    Version newest() {
        return newest;
    }

    Version get(long number) {
        Version known = newest;
        return known.number == number ? known : fetch(number);
    }

    /** Spares the first statement after a swap the wait. If it fails, that statement fetches the version itself. */
    void prefetch(long number) {
        if (number > newest.number && prefetching.compareAndSet(false, true)) {
            var _ = CompletableFuture.runAsync(() -> fetch(number), Thread.ofVirtual()::start)
                    .whenComplete((_, _) -> prefetching.set(false));
        }
    }

    private synchronized Version fetch(long number) {
        if (newest.number == number) {
            return newest;
        }
        var layout = Codec.decodeCompressed(
                coordinator.ask(ToCoordinator.LAYOUT, new ToCoordinator.FetchLayout(number)),
                ToCoordinator.Layout.class);
        var version = new Version(number, layout.catalog(), layout.dataflow().storesById());
        if (number > newest.number) {
            newest = version;
        }
        return version;
    }
}
