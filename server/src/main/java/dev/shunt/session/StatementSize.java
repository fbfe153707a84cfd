package dev.shunt.session;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.memory.HeapSizes;
import dev.shunt.sql.BoundStatement;
import dev.shunt.value.LongValues;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.Set;

/** Weighs a bound statement. Its text does not tell: the seven characters {@code 1e20000} become 20,000 digits. */
final class StatementSize {
    private static final long BYTES_PER_TERM = 48;

    /** Each row of an INSERT names the same object for a column's default, which takes only a reference. */
    private final Set<Expression> defaults = Collections.newSetFromMap(new IdentityHashMap<>());

    private final Set<Object> weighed = Collections.newSetFromMap(new IdentityHashMap<>());

    private long termBytes;
    private long longConstantBytes;

    StatementSize(BoundStatement statement) {
        switch (statement) {
            case BoundStatement.Query query -> add(query.rows());
            case BoundStatement.Update update -> add(update.rows(), update.returning());
            case BoundStatement.Delete delete -> add(delete.rows(), delete.returning());
            case BoundStatement.Insert insert -> {
                insert.table().columns().forEach(column -> defaults.add(column.defaultValue()));
                add(insert.rows(), insert.returning());
                if (insert.onConflict() instanceof BoundStatement.OnConflict.DoUpdate update) {
                    update.newRow().forEach(this::add);
                    add(update.condition());
                }
            }
        }
    }

    long longConstantBytes() {
        return longConstantBytes;
    }

    long bytes() {
        return termBytes + longConstantBytes;
    }

    private void add(Relation rows, Optional<BoundStatement.Returning> returning) {
        add(rows);
        returning.ifPresent(result -> result.columns().forEach(this::add));
    }

    private void add(Relation relation) {
        if (relation instanceof Relation.Values values) {
            // One list of them all would take much of what is being weighed.
            values.rows().forEach(row -> row.forEach(this::add));
        } else {
            relation.expressions().forEach(this::add);
        }
        relation.inputs().forEach(this::add);
    }

    private void add(Expression expression) {
        termBytes += defaults.contains(expression) ? Integer.BYTES : BYTES_PER_TERM;
        if (expression instanceof Expression.Call call) {
            call.arguments().forEach(this::add);
        } else if (expression instanceof Expression.Constant constant) {
            long bytes = LongValues.bytesOf(constant.value());
            longConstantBytes +=
                    bytes > 0 && weighed.add(constant.value()) ? HeapSizes.ofArray(Character.BYTES * bytes) : 0;
        }
    }
}
