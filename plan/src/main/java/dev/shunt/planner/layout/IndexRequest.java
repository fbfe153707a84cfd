package dev.shunt.planner.layout;

import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import java.util.List;

/**
 * Rows that a reader must find by a key, and the other columns that it reads of them.
 *
 * @param innerId that of the rows, which is slow to work out each time
 */
record IndexRequest(Rows rows, Identity innerId, List<Term> key, int partitionWidth, List<Term> columns) {
    IndexedRows indexed() {
        return new IndexedRows(
                innerId, keyId(), rows.conditions().stream().map(Term::id).toList());
    }

    /** Unlike {@link #indexed}, this tells lookups apart. */
    Identity id() {
        return rows.id().and(keyId());
    }

    /** {@code others} may differ only in conditions and lookups. */
    IndexRequest of(Rows others) {
        return new IndexRequest(others, innerId, key, partitionWidth, columnsWithin(others));
    }

    /** The columns to read from an index of {@code wider} rows, on which the other conditions are yet to be tested. */
    List<Term> columnsWithin(Rows wider) {
        return Lists.concatenate(columns, List.copyOf(Terms.leaves(rows.conditionsBeyond(wider))));
    }

    /** All that an index of just these rows must be fed. */
    List<Term> keyAndColumns() {
        return Lists.concatenate(key, columns);
    }

    private Identity keyId() {
        return keyId(key, partitionWidth);
    }

    static Identity keyId(List<Term> key, int partitionWidth) {
        return Identity.of("index").andInOrder(key).and(partitionWidth);
    }
}
