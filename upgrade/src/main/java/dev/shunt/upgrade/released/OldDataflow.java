package dev.shunt.upgrade.released;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The outline of a dataflow: its stores, and which columns of which others each one reads. No expression is kept. The old rules
 * decided by this whether a swap or a release took effect, and how many numbers a step took.
 */
record OldDataflow(Map<Integer, Outline> stores) {
    /** In the place of an accumulator's number, for a store that has none. */
    private static final int WHOLE = -1;

    /** A column of a store's rows, or with -1, which rows there are. */
    record Read(int store, int column) {
        static Read rowsOf(JsonNode id) {
            return new Read(id.get("number").intValue(), -1);
        }
    }

    /** The least state that can be freed alone: one accumulator, or the whole of a store that has none. */
    record Unit(int store, int accumulator) {}

    /** {@code inputs} has what each accumulator reads, in their order. */
    record Outline(
            boolean isTable,
            int keyWidth,
            Map<Integer, Set<Read>> inputs,
            Optional<Integer> forkOf,
            boolean hasBackfill) {
        private Stream<Integer> origins() {
            return Stream.concat(
                    forkOf.stream(),
                    inputs.values().stream().flatMap(Set::stream).map(Read::store));
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static OldDataflow of(JsonNode tree) {
        var stores = new LinkedHashMap<Integer, Outline>();
        tree.get("stores")
                .forEach(store -> stores.put(
                        Read.rowsOf(store.get(1).get("id")).store,
                        outlineOf(store.get(0).asText(), store.get(1))));
        return new OldDataflow(stores);
    }

    private static Outline outlineOf(String kind, JsonNode store) {
        boolean isGroups = kind.equals("Store$Groups");
        int keyWidth = store.path("keyWidth").intValue();
        var inputs = new LinkedHashMap<Integer, Set<Read>>();
        store.path("accumulators")
                .forEach(accumulator -> inputs.put(accumulator.get("id").intValue(), new HashSet<>()));
        if (!isGroups) {
            inputs.put(WHOLE, new HashSet<>());
        }
        for (JsonNode input : store.path("inputs")) {
            if (!isGroups) {
                inputs.get(WHOLE).addAll(readsOf(input.get("flow"), _ -> true));
            }
            for (int index = 0; isGroups && index < input.get("accumulators").size(); index++) {
                int own = keyWidth + index;
                inputs.get(input.get("accumulators").get(index).intValue())
                        .addAll(readsOf(input.get("flow"), column -> column < keyWidth || column == own));
            }
        }
        return new Outline(
                kind.equals("Store$Table"),
                keyWidth,
                inputs,
                Optional.of(store.path("forkOf")).filter(JsonNode::isObject).map(origin -> Read.rowsOf(origin).store),
                store.path("inputs").valueStream().anyMatch(input -> input.hasNonNull("fill")));
    }

    /** What a flow reads for its rows, and for some of its columns. */
    static Set<Read> readsOf(JsonNode flow, IntPredicate columns) {
        var expressions = new ArrayList<>(List.of(flow.get("filter"), flow.get("copies")));
        IntStream.range(0, flow.get("columns").size())
                .filter(columns)
                .forEach(column -> expressions.add(flow.get("columns").get(column)));
        JsonNode source = flow.get("source").get(1);
        var reads = new HashSet<Read>();
        if (source.has("store")) {
            addReads(source, expressions, reads);
        } else if (source.has("left")) {
            expressions.add(source.get("condition"));
            Set<Integer> passed = columnsIn(expressions);
            int position = 0;
            for (JsonNode side : List.of(source.get("left"), source.get("right"))) {
                var used = new ArrayList<>(List.of(side.get("filter")));
                for (JsonNode column : side.get("columns")) {
                    if (passed.contains(position++)) {
                        used.add(column);
                    }
                }
                addReads(side, used, reads);
            }
        }
        return reads;
    }

    private static void addReads(JsonNode source, List<JsonNode> expressions, Set<Read> reads) {
        Read rows = Read.rowsOf(source.get("store"));
        reads.add(rows);
        columnsIn(expressions).forEach(column -> reads.add(new Read(rows.store, column)));
    }

    private static Set<Integer> columnsIn(List<JsonNode> expressions) {
        var columns = new HashSet<Integer>();
        for (var open = new ArrayDeque<>(expressions); !open.isEmpty(); ) {
            JsonNode expression = open.remove();
            if (expression.get(0).asText().equals("Expression$Column")) {
                columns.add(expression.get(1).get("index").intValue());
            }
            expression.get(1).path("arguments").forEach(open::add);
        }
        return columns;
    }

    boolean isTable(int store) {
        return stores.get(store).isTable;
    }

    boolean needsFilling() {
        return stores.values().stream().anyMatch(store -> store.hasBackfill || store.forkOf.isPresent());
    }

    /** Whether each of the other's stores and accumulators is kept here too. */
    boolean includes(OldDataflow other) {
        return other.stores.keySet().stream().allMatch(store -> unitsOf(store).containsAll(other.unitsOf(store)));
    }

    /** With the stores that a plan owns as the plan has them, or without them if it has not. */
    OldDataflow overlaidWith(OldDataflow planned, OldMigration.Reach footprint) {
        var all = new LinkedHashMap<>(stores);
        all.keySet().removeIf(footprint::owns);
        planned.stores.keySet().stream()
                .filter(footprint::owns)
                .forEach(store -> all.put(store, planned.stores.get(store)));
        return new OldDataflow(all);
    }

    /** The roots, and every store that is fed or forked from one in any of the dataflows, however indirectly. */
    static Set<Integer> downstreamOf(Set<Integer> roots, List<OldDataflow> dataflows) {
        var readers = new HashMap<Integer, List<Integer>>();
        dataflows.forEach(dataflow -> dataflow.stores.forEach((id, store) -> store.origins()
                .forEach(origin ->
                        readers.computeIfAbsent(origin, _ -> new ArrayList<>()).add(id))));
        return closure(roots, store -> readers.getOrDefault(store, List.of()).stream());
    }

    /** None for a store that is not here. */
    List<Unit> unitsOf(int store) {
        return Stream.ofNullable(stores.get(store))
                .flatMap(outline -> outline.inputs.keySet().stream())
                .map(accumulator -> new Unit(store, accumulator))
                .toList();
    }

    /** A store's first unit says which rows it has. */
    Unit unitAt(Read read) {
        List<Unit> units = unitsOf(read.store);
        return units.get(units.size() == 1 ? 0 : Math.max(0, read.column - stores.get(read.store).keyWidth));
    }

    /** These, and all that is needed to keep them fresh. */
    Set<Unit> upstreamOf(Collection<Unit> roots) {
        return closure(roots, this::inputsOf);
    }

    /** The same, but accumulators are read by position, so one that comes before a needed one is needed too. */
    Set<Unit> neededFor(Collection<Unit> roots) {
        return closure(
                roots,
                unit -> Stream.concat(
                        inputsOf(unit), unitsOf(unit.store).stream().takeWhile(other -> !other.equals(unit))));
    }

    OldDataflow withOnly(Set<Unit> units) {
        var kept = new LinkedHashMap<Integer, Outline>();
        stores.forEach((id, store) -> {
            var inputs = new LinkedHashMap<>(store.inputs);
            inputs.keySet().removeIf(accumulator -> !units.contains(new Unit(id, accumulator)));
            if (!inputs.isEmpty()) {
                kept.put(id, new Outline(store.isTable, store.keyWidth, inputs, store.forkOf, store.hasBackfill));
            }
        });
        return new OldDataflow(kept);
    }

    private Stream<Unit> inputsOf(Unit unit) {
        return stores.get(unit.store).inputs.get(unit.accumulator).stream().map(this::unitAt);
    }

    private static <T> Set<T> closure(Collection<T> roots, Function<T, Stream<T>> next) {
        var found = new HashSet<>(roots);
        for (var open = new ArrayDeque<>(found); !open.isEmpty(); ) {
            next.apply(open.remove()).filter(found::add).forEach(open::add);
        }
        return found;
    }
}
