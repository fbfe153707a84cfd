package dev.shunt.inspect;

import java.util.List;
import java.util.Optional;

/**
 * The commands that compare rows. The node that is asked does the work, so a caller can spread views over the nodes.
 * They change nothing, and may take as long as it takes to read the rows.
 */
public interface Inspection {
    /**
     * @param views the live ones
     * @param holds the migrations that are held
     * @param changed the tables and views, of either version, whose rows or columns may differ between the two
     */
    record Subjects(List<String> views, List<Long> holds, List<String> changed) {}

    /**
     * @param share how much of the rows to compare, up to 1; {@code seed} decides which
     * @param examples how many differing rows to give at most
     */
    record Request(String name, double share, long seed, int examples) {}

    enum Verdict {
        SAME,
        DIFFERENT,
        /** The rows could not be compared, or differ where the definition allows them to. */
        UNDECIDED
    }

    /**
     * @param point the one commit point at which both sides were read
     * @param note what else there is to know, such as why it is undecided
     */
    record Finding(String name, Verdict verdict, long point, RowCounts rows, String note) {}

    /**
     * The first side is the recomputed or the live one.
     *
     * @param share how much of the rows the counts are of
     * @param compared how many rows the first side has
     */
    record RowCounts(
            double share,
            long compared,
            long onlyInFirst,
            long onlyInSecond,
            List<String> columns,
            List<Example> examples) {
        public static final RowCounts NONE = new RowCounts(0, 0, 0, 0, List.of(), List.of());

        public boolean differs() {
            return onlyInFirst + onlyInSecond > 0;
        }
    }

    /** A row that the second side has {@code surplus} more of than the first. It is negative if the second has fewer. */
    record Example(long surplus, List<Optional<String>> values) {}
}
