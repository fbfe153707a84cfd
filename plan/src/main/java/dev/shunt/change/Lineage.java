package dev.shunt.change;

import java.util.Comparator;
import java.util.List;

/** Where each column of a graph comes from, one step at a time. Each relation comes after its inputs. */
public record Lineage(long version, List<Relation> relations) {
    /**
     * A table, which has no inputs, or a view.
     *
     * @param rowsFrom the columns that it filters, joins or groups on, and so decide which rows it has
     */
    public record Relation(
            String name,
            boolean view,
            String path,
            String sql,
            List<String> inputs,
            List<Column> columns,
            List<Origin> rowsFrom) {}

    /** {@code from} is empty for a stored column, a constant and {@code count(*)}. */
    public record Column(String name, String type, List<Origin> from) {}

    /** A column of an input. */
    public record Origin(String relation, String column) implements Comparable<Origin> {
        private static final Comparator<Origin> ORDER =
                Comparator.comparing(Origin::relation).thenComparing(Origin::column);

        @Override
        public int compareTo(Origin other) {
            return ORDER.compare(this, other);
        }

        @Override
        public String toString() {
            return relation + "." + column;
        }
    }
}
