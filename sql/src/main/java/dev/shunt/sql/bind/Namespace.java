package dev.shunt.sql.bind;

import dev.shunt.algebra.TableDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The names that a FROM clause brings.
 *
 * @param columns those that need no qualifier, in the order of {@code *}
 */
public record Namespace(List<Entry> columns, List<Range> ranges) {
    static final Namespace EMPTY = new Namespace(List.of(), List.of());

    public record Entry(String name, Expression value) {}

    /**
     * A table under its alias.
     *
     * @param table the whole name of the table or view, if it is one and has no alias. Only then can a schema qualify it
     * @param key its primary key, if it has one
     * @param scalar whether it is a function whose name stands for its only column
     * @param rowNames its columns' names in a whole row. A table's and a view's are its own, whatever the alias says
     * @param optional whether an outer join may have no row of it
     */
    public record Range(
            Name name,
            Optional<String> table,
            List<Entry> columns,
            List<Expression> key,
            boolean scalar,
            List<String> rowNames,
            boolean optional) {}

    static Namespace of(
            Name name, Optional<String> table, List<Entry> columns, List<Expression> key, List<String> rowNames) {
        return new Namespace(columns, List.of(new Range(name, table, columns, key, false, rowNames, false)));
    }

    static Namespace ofScalar(Name name, List<Entry> column) {
        return new Namespace(
                column, List.of(new Range(name, Optional.empty(), column, List.of(), true, List.of(), false)));
    }

    static List<Entry> entries(List<String> names, List<Expression> values) {
        return IntStream.range(0, names.size())
                .mapToObj(index -> new Entry(names.get(index), values.get(index)))
                .toList();
    }

    /** Those that {@code *} stands for. */
    static List<Entry> shown(List<Entry> entries) {
        return entries.stream()
                .filter(entry -> !TableDefinition.isRowId(entry.name()))
                .toList();
    }

    Optional<Range> range(String name) {
        return ranges.stream().filter(range -> range.name().text().equals(name)).findFirst();
    }

    Optional<Range> range(Expr.Qualifier qualifier) {
        return range(qualifier.name())
                .filter(range ->
                        qualifier.table().isEmpty() || qualifier.table().equals(range.table()));
    }

    static Optional<Expression> find(List<Entry> entries, String name, int offset) {
        Expression found = null;
        for (Entry entry : entries) {
            if (entry.name().equals(name)) {
                if (found != null) {
                    throw ambiguous(name, offset);
                }
                found = entry.value();
            }
        }
        return Optional.ofNullable(found);
    }

    static SourceError ambiguous(String name, int offset) {
        return new SourceError(offset, SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
    }

    Namespace shifted(int offset) {
        List<Range> moved = ranges.stream()
                .map(range -> new Range(
                        range.name(),
                        range.table(),
                        shifted(range.columns(), offset),
                        Relations.shift(range.key(), offset),
                        range.scalar(),
                        range.rowNames(),
                        range.optional()))
                .toList();
        return new Namespace(shifted(columns, offset), moved);
    }

    /** As one side of a join, which may lack its rows. */
    Namespace optionalIf(boolean mayLack) {
        return new Namespace(
                columns,
                ranges.stream()
                        .map(range -> new Range(
                                range.name(),
                                range.table(),
                                range.columns(),
                                range.key(),
                                range.scalar(),
                                range.rowNames(),
                                range.optional() || mayLack))
                        .toList());
    }

    private static List<Entry> shifted(List<Entry> entries, int offset) {
        return entries.stream()
                .map(entry -> new Entry(entry.name(), Expressions.shift(entry.value(), offset)))
                .toList();
    }

    Namespace plus(Namespace other) {
        for (Range range : other.ranges) {
            Name name = range.name();
            if (range(name.text()).isPresent()) {
                throw new SourceError(
                        name.offset(),
                        SqlState.DUPLICATE_ALIAS,
                        "table name \"" + name.text() + "\" specified more than once");
            }
        }
        return new Namespace(Lists.concatenate(columns, other.columns), Lists.concatenate(ranges, other.ranges));
    }
}
