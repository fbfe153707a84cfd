package dev.shunt.simulation.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The base tables at one commit point: the last write of each row. */
public record Tables(Map<String, Map<Integer, Put>> rows) {
    public static final Tables EMPTY = new Tables(Map.of());

    public Tables after(List<Put> puts) {
        // The audit keeps the tables of every commit point, so writes that change nothing must not copy them.
        if (puts.stream().allMatch(put -> put.equals(of(put.table()).get(put.id())))) {
            return this;
        }
        var next = new HashMap<>(rows);
        for (String table : puts.stream().map(Put::table).distinct().toList()) {
            next.put(table, new TreeMap<>(of(table)));
        }
        for (Put put : puts) {
            next.get(put.table()).compute(put.id(), (_, _) -> put.values().isEmpty() ? null : put);
        }
        return new Tables(next);
    }

    public boolean hasOnlySmallRegions() {
        return of("customers").values().stream().allMatch(customer -> customer.value(0) <= Short.MAX_VALUE);
    }

    public int counter(int id) {
        return of("counters").containsKey(id) ? of("counters").get(id).value(0) : 0;
    }

    Map<Integer, Put> of(String table) {
        return rows.getOrDefault(table, Map.of());
    }
}
