package dev.shunt.rehearsal;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.GraphVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Epochs of a graph on made-up rows in a {@link Sandbox}, only so that the JVM loads and compiles the code that real ones need. */
public record EngineExercise(List<Catalog.Writable> tables, Dataflow dataflow) {
    /** Further ones would need little other code. */
    private static final int MOST_STORES = 1_000;

    /** The keys of each table in each round. Some graphs' joins make too much of the second. */
    private static final List<Integer> KEYS = List.of(5, 28);

    private static final int EPOCHS_OF_A_ROUND = 5;

    public static EngineExercise of(GraphVersion version) {
        var first = new Dataflow(version.dataflow().stores().stream()
                .filter(store -> !(store instanceof Store.Output))
                .limit(MOST_STORES)
                .toList());
        Set<StoreId> kept = first.storesById().keySet();
        return new EngineExercise(
                new TreeMap<>(version.catalog().tables())
                        .values().stream()
                                .filter(table -> kept.contains(table.store().id()))
                                .toList(),
                Excerpt.withFills(first, 1));
    }

    /** Gives the number of changes that it wrote. It throws if it is interrupted, or passes a rehearsal's limits. */
    public int run() {
        return Rehearser.guarded(() -> KEYS.stream().mapToInt(this::round).sum());
    }

    private int round(int keys) {
        var rows = new RandomRows(ValueMix.PLAIN, keys, Map.of(), 0);
        int written = 0;
        try (var sandbox = new Sandbox()) {
            sandbox.fill(dataflow, List.of());
            for (int epoch = 0; epoch < EPOCHS_OF_A_ROUND; epoch++) {
                var changes = new ArrayList<RowChange>();
                for (Catalog.Writable table : tables) {
                    changes.addAll(rows.deletes(table, 0.2));
                    changes.addAll(rows.upserts(table, epoch == 0 ? 1 : 0.5));
                }
                sandbox.write(dataflow, changes);
                written += changes.size();
            }
        }
        return written;
    }
}
