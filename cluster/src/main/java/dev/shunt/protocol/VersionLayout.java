package dev.shunt.protocol;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a gateway must know of a version. Reads wait for it after a swap, so it travels as edits to an earlier one. */
public record VersionLayout(Stamp stamp, Catalog catalog, Dataflow dataflow) {
    public static final VersionLayout NONE = new VersionLayout(new Stamp(0, 0), Catalog.EMPTY, Dataflow.EMPTY);

    /** Names the exact content. A version's number does not, as its retained stores may be released. */
    public record Stamp(long term, long number) {}

    /** {@code relations} and {@code stores} name all that there are, in order. */
    public record Edits(
            Stamp stamp,
            Map<String, Catalog.Writable> tables,
            List<String> relations,
            Map<String, Catalog.Readable> editedRelations,
            List<StoreId> stores,
            Dataflow editedStores) {}

    public Edits editsSince(VersionLayout earlier) {
        var relations = new LinkedHashMap<>(catalog.relations());
        relations.entrySet().removeIf(earlier.catalog.relations().entrySet()::contains);
        Map<StoreId, Store> known = earlier.dataflow.storesById();
        return new Edits(
                stamp,
                catalog.tables(),
                List.copyOf(catalog.relations().keySet()),
                relations,
                dataflow.stores().stream().map(Store::id).toList(),
                new Dataflow(dataflow.stores().stream()
                        .filter(store -> !store.equals(known.get(store.id())))
                        .toList()));
    }

    /** The edits must be those since this layout, or since {@link #NONE}. */
    public VersionLayout with(Edits edits) {
        var relations = new LinkedHashMap<String, Catalog.Readable>();
        edits.relations.forEach(name -> relations.put(
                name,
                edits.editedRelations.getOrDefault(name, catalog.relations().get(name))));
        var stores = new LinkedHashMap<>(dataflow.storesById());
        stores.putAll(edits.editedStores.storesById());
        return new VersionLayout(
                edits.stamp,
                new Catalog(edits.tables, relations),
                new Dataflow(edits.stores.stream().map(stores::get).toList()));
    }
}
