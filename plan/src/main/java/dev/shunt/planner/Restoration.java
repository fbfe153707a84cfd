package dev.shunt.planner;

import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.planner.reuse.Label;
import dev.shunt.planner.wiring.Stores;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;

/**
 * Plans the way back from a rebuild: a green migration to the live definitions, in which each store that stopped is
 * replaced by a new one with the same inputs. Nothing has to be kept for it while the rebuild runs.
 */
final class Restoration {
    private final GraphVersion live;
    private final Map<StoreId, StoreId> replacements = new HashMap<>();
    private final Map<Source, Integer> fills = new HashMap<>();
    private int nextNumber;

    Restoration(GraphVersion live, Set<StoreId> stopped, int firstFreeNumber) {
        // State that was only retained for a revert is not worth filling again.
        this.live = live.retainsPrior() ? live.released() : live;
        nextNumber = firstFreeNumber;
        this.live.dataflow().stores().stream()
                .map(Store::id)
                .filter(stopped::contains)
                .forEach(store -> replacements.put(store, new StoreId(nextNumber++)));
    }

    /** {@code still} holds the stores that the frozen views read until the swap. */
    Plan plan(List<Store> still) {
        var transition = new ArrayList<>(stores(this::fillOf));
        transition.addAll(still);
        return new Plan(List.of(), new Dataflow(List.copyOf(transition)), version(), nextNumber, Map.of());
    }

    private GraphVersion version() {
        var relations = new LinkedHashMap<>(live.catalog().relations());
        relations.replaceAll((_, readable) -> readable.over(this::replacement));
        return new GraphVersion(
                live.number() + 1,
                live.sources(),
                live.catalog().withRelations(relations),
                new Dataflow(stores(_ -> OptionalInt.empty())),
                live.labels().stream()
                        .map(label -> new Label(
                                replacement(label.store()),
                                label.id(),
                                label.view(),
                                label.grouped(),
                                label.indexed(),
                                label.columns()))
                        .toList(),
                live.views(),
                0);
    }

    /** Only a store that stopped reads one that did, so the others stay as they are. */
    private List<Store> stores(Function<Source, OptionalInt> fill) {
        return live.dataflow().stores().stream()
                .map(store -> replacements.containsKey(store.id()) ? replace((Store.Derived) store, fill) : store)
                .toList();
    }

    private Store replace(Store.Derived store, Function<Source, OptionalInt> fill) {
        var inputs = new ArrayList<StoreInput>();
        for (StoreInput input : store.inputs()) {
            Flow flow = input.flow().over(this::replacement);
            inputs.add(new StoreInput(flow, input.accumulators(), fill.apply(flow.source())));
        }
        return Stores.like(store, replacement(store.id()), List.copyOf(inputs), Optional.empty());
    }

    private OptionalInt fillOf(Source source) {
        return OptionalInt.of(fills.computeIfAbsent(source, _ -> nextNumber++));
    }

    private StoreId replacement(StoreId store) {
        return replacements.getOrDefault(store, store);
    }
}
