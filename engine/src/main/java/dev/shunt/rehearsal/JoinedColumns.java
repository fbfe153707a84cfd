package dev.shunt.rehearsal;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.rehearsal.TestedValues.StoredColumn;
import dev.shunt.value.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Which slots of base tables a dataflow joins with each other, however many stores lie between. It only guides the choice of rows. */
final class JoinedColumns {
    private final Map<StoreId, Store> stores;
    private final TestedValues origins;
    private final Map<StoredColumn, List<StoredColumn>> partners = new HashMap<>();

    /** With those flows of the catalog that read only this dataflow. */
    JoinedColumns(Dataflow dataflow, Catalog catalog) {
        stores = dataflow.storesById();
        origins = new TestedValues(dataflow);
        Stream.concat(
                        dataflow.stores().stream()
                                .flatMap(store -> store instanceof Store.Derived derived
                                        ? derived.inputs().stream()
                                        : Stream.empty())
                                .map(input -> input.flow()),
                        catalog.relations().values().stream().flatMap(readable -> readable.flows().stream()))
                .map(Flow::source)
                .distinct()
                .filter(source -> source.stores().allMatch(stores::containsKey))
                .forEach(this::note);
    }

    List<StoredColumn> partnersOf(StoredColumn slot) {
        return partners.getOrDefault(slot, List.of());
    }

    private void note(Source source) {
        switch (source) {
            case Source.LookedUp lookedUp ->
                lookedUp.lookups().forEach(lookup -> {
                    Store found = stores.get(lookup.side().store());
                    int first = found.keyColumns().size() - lookup.key().size();
                    for (int part = 0; part < lookup.key().size(); part++) {
                        join(origins.originsOf(lookup.key().get(part), lookedUp), ofKey(found, first + part));
                    }
                });
            case Source.Joined joined -> {
                for (int part = 0; part < joined.keyWidth(); part++) {
                    join(
                            ofKey(stores.get(joined.left().store()), part),
                            ofKey(stores.get(joined.right().store()), part));
                }
            }
            case Source.Unit _, Source.FedValues _, Source.Stored _ -> {}
        }
    }

    private Set<StoredColumn> ofKey(Store store, int part) {
        return origins.originsOf(
                new Expression.Column(store.keyColumns().get(part), Type.UNKNOWN), new Source.Stored(store.id()));
    }

    private void join(Set<StoredColumn> left, Set<StoredColumn> right) {
        left.forEach(slot -> add(slot, right));
        right.forEach(slot -> add(slot, left));
    }

    private void add(StoredColumn slot, Set<StoredColumn> more) {
        partners.put(
                slot,
                Stream.concat(partnersOf(slot).stream(), more.stream())
                        .filter(other -> !other.equals(slot))
                        .distinct()
                        .toList());
    }
}
