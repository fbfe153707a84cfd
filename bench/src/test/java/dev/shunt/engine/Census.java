package dev.shunt.engine;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.Trail;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Adds up the time that the shards' threads spend on behalf of each store. */
final class Census implements Trail {
    private record Turn(List<StoreId> stores, long startedAt) {}

    private static final ThreadLocal<Turn> TURN = ThreadLocal.withInitial(() -> new Turn(List.of(), 0));

    private final Map<List<StoreId>, Long> nanos = new ConcurrentHashMap<>();

    @Override
    public void mark(List<StoreId> stores, boolean inBackfill) {
        long now = System.nanoTime();
        Turn last = TURN.get();
        if (!last.stores.isEmpty()) {
            nanos.merge(last.stores, now - last.startedAt, Long::sum);
        }
        TURN.set(new Turn(inBackfill ? List.of() : stores, now));
    }

    void clear() {
        nanos.clear();
    }

    /** The dearest first. A line with several stores is a source that feeds them all. */
    void print(Dataflow dataflow, ToLongFunction<StoreId> rowsWritten, long writes) {
        Map<StoreId, Store> stores = dataflow.storesById();
        nanos.entrySet().stream()
                .sorted(Map.Entry.<List<StoreId>, Long>comparingByValue().reversed())
                .limit(25)
                .forEach(line -> System.out.printf(
                        "%,6d ns a write: %s%n",
                        line.getValue() / writes,
                        line.getKey().stream()
                                .distinct()
                                .map(id -> "%s %d (%.2f rows)"
                                        .formatted(
                                                stores.get(id).getClass().getSimpleName(),
                                                id.number(),
                                                (double) rowsWritten.applyAsLong(id) / writes))
                                .collect(Collectors.joining(", "))));
    }

    @Override
    public List<Trail.Death> deaths() {
        return List.of();
    }

    @Override
    public void interrupt(List<StoreId> stores) {}

    @Override
    public List<StoreId> interruptedIn() {
        return List.of();
    }
}
