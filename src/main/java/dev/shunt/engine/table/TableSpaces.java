package dev.shunt.engine.table;

import dev.shunt.dataflow.StoreId;
import java.util.List;

/** A table's spaces. Readers find them by its number alone, so two take negative numbers, which no store has. */
public record TableSpaces(int directory, int blocks, int pending) {
    public static TableSpaces of(StoreId table) {
        return new TableSpaces(~(2 * table.number()), ~(2 * table.number() + 1), table.number());
    }

    public List<Integer> all() {
        return List.of(directory, blocks, pending);
    }
}
