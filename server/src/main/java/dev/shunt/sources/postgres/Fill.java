package dev.shunt.sources.postgres;

import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;

/**
 * How far a {@link TableFill} has got.
 *
 * @param slots those of the columns that the table's rows lack. There are none if it lacks the rows themselves
 * @param from the stream has those columns from this place on
 * @param after the key of the last row that has been written, as the server prints it, or nothing
 * @param rounded the server's columns whose values have been rounded in sight, if it is those that it brings again. It then has no slots
 */
record Fill(
        List<Integer> slots,
        long from,
        List<String> after,
        long rows,
        @Since(5) Optional<List<String>> rounded) {

    static Fill of(List<Integer> slots, long from) {
        return new Fill(slots, from, List.of(), 0, Optional.empty());
    }

    static Fill ofRounded(List<String> columns) {
        return new Fill(List.of(), 0, List.of(), 0, Optional.of(columns));
    }

    Fill upTo(List<String> key, int moreRows) {
        return new Fill(slots, from, key, rows + moreRows, rounded);
    }

    /** False for columns that a migration still hides. */
    boolean isMissedByReaders() {
        return slots.isEmpty();
    }

    boolean bringsRows() {
        return slots.isEmpty() && rounded.isEmpty();
    }
}
