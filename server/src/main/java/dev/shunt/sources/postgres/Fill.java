package dev.shunt.sources.postgres;

import java.util.List;

/**
 * How far a {@link TableFill} has got.
 *
 * @param slots those of the columns that the table's rows lack. There are none if it lacks the rows themselves
 * @param from the stream has those columns from this place on
 * @param after the key of the last row that has been written, as the server prints it, or nothing
 */
record Fill(List<Integer> slots, long from, List<String> after, long rows) {
    static Fill of(List<Integer> slots, long from) {
        return new Fill(slots, from, List.of(), 0);
    }

    boolean bringsRows() {
        return slots.isEmpty();
    }
}
