package dev.shunt.engine.table;

import dev.shunt.dataflow.StoreId;
import java.util.List;

/** A table's spaces. Readers find them by its number alone, so three take negative numbers, which no store has. */
public record TableSpaces(int directory, int blocks, int filters, int pending) {
    public static TableSpaces of(StoreId table) {
        int first = Math.multiplyExact(3, table.number());
        return new TableSpaces(~first, ~(first + 1), ~(first + 2), table.number());
    }

    public List<Integer> all() {
        return List.of(directory, blocks, filters, pending);
    }
}
