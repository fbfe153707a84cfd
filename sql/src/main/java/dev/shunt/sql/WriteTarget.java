package dev.shunt.sql;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.bind.Binding;
import dev.shunt.sql.bind.FromBinder;
import dev.shunt.sql.bind.Suggestions;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The table that a statement writes, and how values get into its columns. */
record WriteTarget(Binding binding, TableDefinition table) {
    static WriteTarget named(Name name, Binding binding) {
        if (ClockTables.has(name.text())) {
            throw SourceError.unsupported(name.offset(), "changing the clock");
        }
        return new WriteTarget(
                binding, binding.schema().table(name.text()).orElseThrow(() -> notATable(name, binding)));
    }

    private static SourceError notATable(Name name, Binding binding) {
        if (binding.schema().fields(name.text()).isEmpty()) {
            return FromBinder.noSuchRelation(name, "");
        }
        return new SourceError(
                name.offset(), SqlState.WRONG_OBJECT_TYPE, "cannot change materialized view \"" + name.text() + "\"");
    }

    List<Type> types() {
        return table.columns().stream().map(ColumnDefinition::type).toList();
    }

    List<Expression> columns() {
        return Expressions.identity(types());
    }

    List<Expression> defaults() {
        return table.columns().stream()
                .<Expression>map(ColumnDefinition::defaultValue)
                .toList();
    }

    List<Integer> positions(List<Name> names) {
        List<String> known = table.fields().stream().map(Field::name).toList();
        var positions = new ArrayList<Integer>();
        for (Name name : names) {
            int position = known.indexOf(name.text());
            if (position < 0) {
                throw new SourceError(
                        name.offset(),
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" of relation \"%s\" does not exist%s"
                                .formatted(name.text(), table.name(), Suggestions.hint(name.text(), known)));
            }
            if (positions.contains(position)) {
                throw new SourceError(
                        name.offset(),
                        SqlState.DUPLICATE_COLUMN,
                        "column \"" + name.text() + "\" specified more than once");
            }
            positions.add(position);
        }
        return List.copyOf(positions);
    }

    /** A whole row: the terms at their positions, and {@code others} elsewhere. */
    List<Expression> row(
            List<Expression> others, List<Integer> positions, List<Expr> terms, Function<Expr, Expression> binder) {
        var row = new ArrayList<>(others);
        for (int index = 0; index < positions.size(); index++) {
            int position = positions.get(index);
            Expr term = terms.get(index);
            row.set(
                    position,
                    term instanceof Expr.Default
                            ? table.columns().get(position).defaultValue()
                            : assign(position, binder.apply(term), term.offset()));
        }
        return List.copyOf(row);
    }

    Expression assign(int position, Expression value, int offset) {
        ColumnDefinition column = table.columns().get(position);
        try {
            return binding.typed(offset, () -> binding.typing().assign(value, column.type()));
        } catch (SqlException error) {
            throw new SourceError(offset, error.state(), "column \"" + column.name() + "\": " + error.getMessage());
        }
    }
}
