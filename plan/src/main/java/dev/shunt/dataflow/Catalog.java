package dev.shunt.dataflow;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.IndexDefinition;
import dev.shunt.algebra.Schema;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The names of one version of the graph, how to read and write each over that version's dataflow, and who may. */
public record Catalog(Map<String, Writable> tables, Map<String, Readable> relations, Grants grants) implements Schema {
    public static final Catalog EMPTY = new Catalog(Map.of(), Map.of());
    public static final String HELD_SCHEMA = "held";

    /** One that grants nothing. */
    public Catalog(Map<String, Writable> tables, Map<String, Readable> relations) {
        this(tables, relations, Grants.NONE);
    }

    public Catalog withRelations(Map<String, Readable> others) {
        return new Catalog(tables, others, grants);
    }

    /** {@code slots} gives each column's slot in the store. A write leaves NULL in all other slots. */
    public record Writable(
            TableDefinition definition, Store.Table store, List<Integer> slots, List<Conversion> conversions) {
        /** One in which no column was ever converted. */
        public Writable(TableDefinition definition, Store.Table store, List<Integer> slots) {
            this(definition, store, slots, List.of());
        }

        /** The slot in which a written row has the time that it expires by. */
        public Optional<Integer> slotOfExpiry() {
            return definition.expiry().map(expiry -> slots.get(expiry.column()));
        }

        /** The slot that a column began in tells it apart for good, whatever becomes of its name and type. */
        public Map<Integer, String> namesByFirstSlot() {
            var names = new TreeMap<Integer, String>();
            for (int column = 0; column < slots.size(); column++) {
                int slot = slots.get(column);
                for (Conversion conversion : conversions.reversed()) {
                    slot = conversion.toSlot() == slot ? conversion.fromSlot() : slot;
                }
                names.put(slot, definition.columns().get(column).name());
            }
            return names;
        }
    }

    /** A column moved to another slot when it changed its type. Rows not written since have it in the old one. */
    public record Conversion(int fromSlot, Type fromType, int toSlot, Type toType) {}

    /**
     * A table or view: the sum of some flows.
     *
     * @param checks the checks of this view and of all above it; while one holds a row, reads fail
     * @param index present for an index, which no statement can name
     */
    @SuppressWarnings("JavaLangClash") // Outside this file it is always Catalog.Readable.
    public record Readable(
            List<Field> fields, List<Flow> flows, List<StoreId> checks, Optional<IndexDefinition> index) {
        public Readable(List<Field> fields, List<Flow> flows, List<StoreId> checks) {
            this(fields, flows, checks, Optional.empty());
        }

        /** The stores that a read of it looks at. */
        public Stream<StoreId> stores() {
            return Stream.concat(flows.stream().flatMap(flow -> flow.source().stores()), checks.stream());
        }

        /** Whether a read must put the time into its flows. */
        public boolean readsClock() {
            return flows.stream().anyMatch(flow -> !flow.clockReaders().isEmpty());
        }

        /** The same, from other stores of the same shapes. */
        public Readable over(UnaryOperator<StoreId> stores) {
            return new Readable(
                    fields,
                    flows.stream().map(flow -> flow.over(stores)).toList(),
                    checks.stream().map(stores).toList(),
                    index);
        }
    }

    /** The stores from which a read of this view takes the time, if it has formulas that use that. */
    public Stream<StoreId> clockStoresOf(Readable view) {
        return relations.containsKey(ClockTables.LATEST) && view.readsClock()
                ? relations.get(ClockTables.LATEST).stores()
                : Stream.empty();
    }

    /** Another version's table, as it is here. One that is renamed keeps its store, and one that is copied keeps its name. */
    public Optional<Writable> counterpartOf(Writable other) {
        return tables.values().stream()
                .filter(table -> table.store.id().equals(other.store.id()))
                .findFirst()
                .or(() -> Optional.ofNullable(tables.get(other.definition.name())));
    }

    public boolean isIndex(String name) {
        return relations.containsKey(name) && relations.get(name).index.isPresent();
    }

    /** The names of the indexes on a table or view. One of a held version has that version's. */
    public List<String> indexesOf(String name) {
        var found = new ArrayList<String>();
        relations.forEach((other, readable) -> readable.index.ifPresent(index -> {
            if (name.equals(other.startsWith(held("")) ? held(index.relation()) : index.relation())) {
                found.add(other);
            }
        }));
        return found;
    }

    /** The name under which a table or view of a held version is read. */
    public static String held(String name) {
        return HELD_SCHEMA + "." + name;
    }

    @Override
    public Optional<List<Field>> fields(String name) {
        return Optional.ofNullable(relations.get(name))
                .filter(found -> found.index.isEmpty())
                .map(Readable::fields);
    }

    @Override
    public Optional<TableDefinition> table(String name) {
        return Optional.ofNullable(tables.get(name)).map(Writable::definition);
    }
}
