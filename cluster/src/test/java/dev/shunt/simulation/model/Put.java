package dev.shunt.simulation.model;

import java.util.List;

/**
 * A write of one row.
 *
 * @param values the columns after the id, or none to delete the row
 * @param version the version of the graph that its writer knew
 */
public record Put(String table, int id, List<Integer> values, long version) {
    int value(int column) {
        return values.get(column);
    }
}
