package dev.shunt.gateway;

import dev.shunt.codec.Codec;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.EncodedFlow;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToCoordinator.FetchLayout;
import dev.shunt.protocol.VersionLayout;
import dev.shunt.storage.CheckpointId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/** The newest version of the graph that this node has fetched. */
final class LayoutCache {
    /** @param generation 0 unless it has holds. One that has begun again has other stores, in a later generation */
    record Name(FetchLayout request, long generation) {
        static Name of(Publication publication) {
            return new Name(
                    FetchLayout.of(publication),
                    publication.held().isEmpty() ? 0 : publication.epoch().generation());
        }

        static Name withoutHolds(long version) {
            return new Name(new FetchLayout(version, List.of()), 0);
        }

        long version() {
            return request.version();
        }
    }

    record Version(Name name, Catalog catalog, Map<StoreId, Store> stores, EncodedFlow.FlowEncoder flows) {
        Version(Name name, Catalog catalog, Map<StoreId, Store> stores) {
            this(name, catalog, stores, new EncodedFlow.FlowEncoder());
        }

        Version tablesOnly() {
            var relations = new LinkedHashMap<>(catalog.relations());
            relations.keySet().retainAll(catalog.tables().keySet());
            return new Version(name, catalog.withRelations(relations), stores);
        }
    }

    private record Known(Version version, VersionLayout layout) {
        static Known nothing() {
            return new Known(new Version(Name.of(Publication.NONE), Catalog.EMPTY, Map.of()), VersionLayout.NONE);
        }
    }

    private final CoordinatorLink coordinator;
    private final AtomicBoolean prefetching = new AtomicBoolean();
    private final AtomicReference<Known> newest = new AtomicReference<>(Known.nothing());
    private final Object observing = new Object();
    private volatile long highestObserved;

    LayoutCache(CoordinatorLink coordinator) {
        this.coordinator = coordinator;
    }

    Version newest() {
        return newest.get().version;
    }

    /** Takes each term and generation that this node hears of. A vouch may have given up the newest version, and its number is then used again. */
    void observe(long termOrGeneration) {
        if (termOrGeneration > highestObserved) {
            synchronized (observing) {
                if (termOrGeneration - highestObserved >= CheckpointId.GENERATIONS_THAT_A_VOUCH_SKIPS) {
                    newest.set(Known.nothing());
                }
                highestObserved = Math.max(highestObserved, termOrGeneration);
            }
        }
    }

    Version get(Publication publication) {
        observe(publication.epoch().generation());
        return get(Name.of(publication));
    }

    Version get(Name name) {
        Version known = newest();
        return known.name.equals(name) ? known : fetch(name);
    }

    /** Spares the first statement after a swap the wait. If it fails, that statement fetches the version itself. */
    void prefetch(long number) {
        if (number > newest().name.version() && prefetching.compareAndSet(false, true)) {
            var _ = CompletableFuture.runAsync(() -> fetch(Name.withoutHolds(number)), Thread.ofVirtual()::start)
                    .whenComplete((_, _) -> prefetching.set(false));
        }
    }

    private synchronized Version fetch(Name name) {
        Known known = newest.get();
        if (known.version.name.equals(name)) {
            return known.version;
        }
        byte[] edits = coordinator.ask(
                ToCoordinator.LAYOUT, new ToCoordinator.UpdateLayout(known.layout.stamp(), name.request()));
        VersionLayout layout = known.layout.with(Codec.decodeCompressed(edits, VersionLayout.Edits.class));
        var version = new Version(name, layout.catalog(), layout.dataflow().storesById());
        // Holds come and go under one version, so of those the last that was asked for is kept.
        if (name.version() >= known.version.name.version()) {
            newest.compareAndSet(known, new Known(version, layout));
        }
        return version;
    }
}
