package dev.shunt.protocol;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Grants;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a gateway must know of a version. Reads wait for it after a swap, so it travels as edits to an earlier one. */
public record VersionLayout(Stamp stamp, Catalog catalog, Dataflow dataflow) {
    public static final VersionLayout NONE = new VersionLayout(new Stamp(0, 0), Catalog.EMPTY, Dataflow.EMPTY);

    /** Names the exact content. A version's number does not, as its retained stores may be released. */
    public record Stamp(long term, long number) {}

    /** {@code relations} names all that there are, in order. */
    public record Edits(
            Stamp stamp,
            Map<String, Catalog.Writable> tables,
            List<String> relations,
            Map<String, Catalog.Readable> editedRelations,
            Grants grants,
            Dataflow.Edits stores) {}

    public Edits editsSince(VersionLayout earlier) {
        var relations = new LinkedHashMap<>(catalog.relations());
        relations.entrySet().removeIf(earlier.catalog.relations().entrySet()::contains);

        return new Edits(
                stamp,
                catalog.tables(),
                List.copyOf(catalog.relations().keySet()),
                relations,
                catalog.grants(),
                dataflow.editsSince(earlier.dataflow));
    }

    /** The edits must be those since this layout, or since {@link #NONE}. */
    public VersionLayout with(Edits edits) {
        var relations = new LinkedHashMap<String, Catalog.Readable>();
        edits.relations.forEach(name -> relations.put(
                name,
                edits.editedRelations.getOrDefault(name, catalog.relations().get(name))));

        return new VersionLayout(
                edits.stamp, new Catalog(edits.tables, relations, edits.grants), dataflow.with(edits.stores));
    }
}
