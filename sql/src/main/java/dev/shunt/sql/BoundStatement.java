package dev.shunt.sql;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/**
 * A statement whose names and types are resolved. Running it needs only a relation to be run.
 *
 * <p>New rows are complete, with defaults and assignment casts applied. NOT NULL is left to whoever writes them.
 */
public sealed interface BoundStatement {
    Relation rows();

    /** The type of each parameter, as declared or inferred; never UNKNOWN. */
    List<Type> parameterTypes();

    /**
     * Whether it reads the clock, or has a parameter in LIMIT, OFFSET or the like. If so it is good only for describing its
     * parameters and columns, and must be bound again with the values each time that it is run.
     */
    boolean needsValues();

    record Query(Relation rows, List<Field> fields, List<Type> parameterTypes, boolean needsValues)
            implements BoundStatement {}

    /** {@code rows} gives the new rows. */
    record Insert(
            TableDefinition table,
            Relation rows,
            OnConflict onConflict,
            Optional<Returning> returning,
            List<Type> parameterTypes,
            boolean needsValues)
            implements BoundStatement {
        /** Whether each of these rows is sure to get a new row id, and so can conflict with no other. */
        public static boolean areAllNew(Relation rows, TableDefinition table) {
            return table.hasRowId()
                    && switch (rows) {
                        case Relation.Values values -> values.rows().stream().allMatch(row -> isNull(row.getLast()));
                        case Relation.Project project ->
                            isNull(project.columns().getLast());
                        case Relation _ -> false;
                    };
        }

        private static boolean isNull(Expression value) {
            return value instanceof Expression.Constant constant && constant.value() == null;
        }
    }

    /**
     * {@code rows} gives each old row followed by its new row. With FROM, an old row comes once for each match, and any
     * one of them may be taken. The key may change.
     */
    record Update(
            TableDefinition table,
            Relation rows,
            Optional<Returning> returning,
            List<Type> parameterTypes,
            boolean needsValues)
            implements BoundStatement {}

    /** {@code rows} gives the old rows, each once. */
    record Delete(
            TableDefinition table,
            Relation rows,
            Optional<Returning> returning,
            List<Type> parameterTypes,
            boolean needsValues)
            implements BoundStatement {}

    /** The expressions see one row of the table: the new row, or for DELETE the old. */
    record Returning(List<Expression> columns, List<Field> fields) {}

    /** What an INSERT does when the key exists. */
    sealed interface OnConflict {
        /** There is no ON CONFLICT clause. */
        record Overwrite() implements OnConflict {}

        record DoNothing() implements OnConflict {}

        /** In place of {@link Overwrite}, for a user who may not update the table. */
        record Refuse() implements OnConflict {}

        /** Both parts see the existing row, then the proposed one. {@code newRow} has every column. */
        record DoUpdate(List<Expression> newRow, Expression condition) implements OnConflict {}
    }
}
