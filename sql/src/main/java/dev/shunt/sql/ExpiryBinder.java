package dev.shunt.sql;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Expiry;
import dev.shunt.algebra.Expiry.Fold;
import dev.shunt.algebra.Field;
import dev.shunt.algebra.IndexOrder;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.Schema;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.expression.logic.Facts;
import dev.shunt.expression.logic.Prover;
import dev.shunt.sql.bind.Binding;
import dev.shunt.sql.bind.Environment;
import dev.shunt.sql.bind.QueryBinder;
import dev.shunt.sql.bind.Suggestions;
import dev.shunt.sql.syntax.Definition;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.From;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Ordering;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;

/** Binds a table's retention, the index that serves it, and the totals that its expiring rows are added to. */
final class ExpiryBinder {
    private static final Set<Type.Kind> TIMES = Set.of(Type.Kind.DATE, Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ);

    /** Some rows as a filter and formulas over the expiring table's. */
    private record Selection(List<Expression> filters, List<Expression> columns) {}

    private final Definition.Rollup rollup;
    private final TableDefinition expiring;
    private final TableDefinition totals;
    private final Typing typing;

    private ExpiryBinder(Definition.Rollup rollup, TableDefinition expiring, TableDefinition totals, Zone zone) {
        this.rollup = rollup;
        this.expiring = expiring;
        this.totals = totals;
        typing = new Typing(zone);
    }

    static TableDefinition withRetention(TableDefinition table, Definition.Retention retention, Zone zone) {
        List<String> names = table.fields().stream()
                .limit(table.declaredWidth())
                .map(Field::name)
                .toList();
        Name name = retention.column();
        int column = names.indexOf(name.text());
        if (column < 0) {
            throw new SourceError(
                    name.offset(),
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" named in retention_column does not exist%s"
                            .formatted(name.text(), Suggestions.hint(name.text(), names)));
        }
        if (!TIMES.contains(table.columns().get(column).type().kind())) {
            throw new SourceError(
                    name.offset(),
                    SqlState.DATATYPE_MISMATCH,
                    "retention_column must be a date or a timestamp, and \"%s\" is of type %s"
                            .formatted(
                                    name.text(),
                                    table.columns().get(column).type().sqlName()));
        }
        return table.with(new Expiry(column, retention.period(), zone.name(), List.of()));
    }

    /** Gives the expiring table, which from now on adds its rows to {@code totals} too. */
    static TableDefinition withRollup(Definition.Rollup rollup, TableDefinition totals, Schema schema, Zone zone) {
        TableDefinition expiring = schema.table(rollup.from().text())
                .filter(table -> table.expiry().isPresent())
                .orElseThrow(() -> new SourceError(
                        rollup.from().offset(),
                        SqlState.INVALID_DEFINITION,
                        "ON EXPIRY ADD must read a table that has a retention, and \"%s\" is none"
                                .formatted(rollup.from().text())));
        Binding binding = Binding.ofDefinition(schema, zone);
        binding.enterView(totals.name());
        Relation query =
                QueryBinder.bind(rollup.query(), Environment.of(binding)).relation();
        Expiry before = expiring.expiry().orElseThrow();
        return expiring.with(new Expiry(
                before.column(),
                before.period(),
                before.zone(),
                Stream.concat(
                                before.rollups().stream(),
                                Stream.of(new ExpiryBinder(rollup, expiring, totals, zone).bind(query)))
                        .sorted(Comparator.comparing(Expiry.Rollup::table))
                        .toList()));
    }

    /** It has the rows by their time, with all that the totals need of them. Every shard has its share of each second. */
    static Optional<ViewDefinition> indexOf(TableDefinition table, Schema schema, Zone zone) {
        return Expiry.indexOf(table).map(name -> {
            Expiry expiry = table.expiry().orElseThrow();
            List<Name> key = namesOf(table, expiry.orderIn(table).stream());
            List<Name> included = namesOf(table, expiry.usedColumns().stream().boxed());
            var relation = new Name(0, table.name());
            var index = new Definition.Index(
                    new Name(0, name),
                    new From.Table(relation, relation, true, Optional.empty()),
                    key.stream()
                            .map(column ->
                                    new Ordering(new Expr.Reference(0, Optional.empty(), column.text()), false, false))
                            .toList(),
                    included,
                    OptionalInt.of(IndexOrder.ALL_SHARDS),
                    Optional.empty(),
                    "-- The rows of a table in the order in which they expire.",
                    0);
            return new IndexBinder(index, schema, zone).bind();
        });
    }

    private static List<Name> namesOf(TableDefinition table, Stream<Integer> columns) {
        return columns.map(column -> new Name(0, table.columns().get(column).name()))
                .toList();
    }

    private Expiry.Rollup bind(Relation query) {
        if (totals.expiry().isPresent()) {
            throw refusal("a table of totals cannot have a retention of its own");
        } else if (totals.hasRowId()) {
            throw refusal("a table of totals needs a primary key, of the columns that it is grouped by");
        } else if (query.types().size() != totals.columns().size()) {
            throw refusal("the query gives %d columns, and the table has %d"
                    .formatted(query.types().size(), totals.columns().size()));
        } else if (ClockTables.isNeededBy(query)) {
            throw refusal("totals cannot depend on the time at which rows expire");
        }
        List<Expression> outputs = Expressions.identity(query.types());
        Relation below = query;
        while (below instanceof Relation.Project project) {
            outputs = Expressions.each(outputs, value -> Expressions.substitute(value, project.columns()));
            below = project.input();
        }
        if (!(below instanceof Relation.Aggregate groups)) {
            throw notPlain();
        }
        Selection rows = selectionOf(groups.input());
        var terms = new ArrayList<Expiry.Term>();
        for (Expression output : outputs) {
            terms.add(term(terms.size(), output, groups, rows));
        }
        return new Expiry.Rollup(totals.name(), Expressions.and(rows.filters), List.copyOf(terms));
    }

    private Selection selectionOf(Relation rows) {
        if (rows instanceof Relation.Scan) {
            return new Selection(List.of(), Expressions.identity(rows.types()));
        } else if (!(rows instanceof Relation.Filter || rows instanceof Relation.Project)) {
            throw notPlain();
        }
        Selection input = selectionOf(rows.inputs().getFirst());
        List<Expression> own =
                Expressions.each(rows.expressions(), value -> Expressions.substitute(value, input.columns));
        return rows instanceof Relation.Filter
                ? new Selection(Lists.concatenate(input.filters, own), input.columns)
                : new Selection(input.filters, own);
    }

    private Expiry.Term term(int position, Expression output, Relation.Aggregate groups, Selection rows) {
        ColumnDefinition column = totals.columns().get(position);
        boolean isOfKeys = Expressions.columns(output).length() <= groups.keys().size();
        if (isOfKeys != totals.primaryKey().contains(position)) {
            throw refusal("the primary key must be just the columns that are no totals, and \"%s\" is %s"
                    .formatted(column.name(), isOfKeys ? "not in it" : "a total"));
        }
        Expiry.Term term;
        if (isOfKeys) {
            Expression value = Expressions.substitute(Expressions.substitute(output, groups.keys()), rows.columns);
            term = new Expiry.Term(Fold.KEY, assigned(value, column), Expression.TRUE);
        } else if (output instanceof Expression.Column(int index, var _)) {
            AggregateCall call = groups.calls().get(index - groups.keys().size());
            term = total(call.rewrite(value -> Expressions.substitute(value, rows.columns)), column);
        } else {
            throw doesNotAddUp(column);
        }
        if (column.notNull() && term.fold() != Fold.COUNT && mayBeNull(term, rows)) {
            throw refusal(
                    "\"%s\" cannot be NULL, but what it is given may be; use coalesce(), or make the column of \"%s\" NOT NULL"
                            .formatted(column.name(), expiring.name()));
        }
        return term;
    }

    private Expiry.Term total(AggregateCall call, ColumnDefinition column) {
        if (call.distinct() || call.kind() == AggregateCall.Kind.AVG) {
            throw doesNotAddUp(column);
        }
        Expression value = call.argument();
        Fold fold = switch (call.kind()) {
            case COUNT -> Fold.COUNT;
            case SUM, AVG -> Fold.SUM;
            case MIN, BOOL_AND -> Fold.MIN;
            case MAX, BOOL_OR -> Fold.MAX;
        };
        Expression filter = call.filter();
        if (fold == Fold.COUNT) {
            filter = Expressions.and(List.of(filter, Expressions.not(Calls.of(Function.IS_NULL, value))));
            value = Expression.ONE;
        }
        if (fold == Fold.MIN || fold == Fold.MAX
                ? !column.type().includes(value.type())
                : !holdsSums(column.type(), value)) {
            throw refusal("\"%s\" of type %s could not hold its total exactly; %s"
                    .formatted(
                            column.name(),
                            column.type().sqlName(),
                            fold == Fold.MIN || fold == Fold.MAX
                                    ? "give it the type " + value.type().sqlName()
                                    : "add up integers in a bigint, and others as numeric"));
        }
        return new Expiry.Term(fold, assigned(value, column), filter);
    }

    /** A sum that is rounded would depend on how many rows expire at a time. */
    private static boolean holdsSums(Type type, Expression value) {
        boolean isIntegral = value.type().kind().integral();
        if (type.kind() != Type.Kind.NUMERIC) {
            return type.kind() == Type.Kind.BIGINT && isIntegral;
        }
        return (isIntegral || value.type().kind() == Type.Kind.NUMERIC)
                && (type.precision() == Type.UNCONSTRAINED
                        || Facts.scale(value).orElse(Integer.MAX_VALUE) <= type.scale());
    }

    /** By the columns alone. A formula that gives NULL by itself, as {@code nullif} does, is found out when a row expires. */
    private boolean mayBeNull(Expiry.Term term, Selection rows) {
        List<Expression> conditions = Expressions.conjuncts(Expressions.and(rows.filters));
        return !term.filter().equals(Expression.TRUE)
                || (!Facts.neverNull(term.value(), _ -> false)
                        && Expressions.columns(term.value()).stream().anyMatch(column -> mayBeNull(column, conditions))
                        && !Facts.neverNull(term.value(), column -> !mayBeNull(column, conditions)));
    }

    private boolean mayBeNull(int column, List<Expression> conditions) {
        ColumnDefinition definition = expiring.columns().get(column);
        return !definition.notNull()
                && column != expiring.expiry().orElseThrow().column()
                && !Prover.implies(
                        Expressions.and(conditions),
                        Expressions.not(Calls.of(Function.IS_NULL, new Expression.Column(column, definition.type()))));
    }

    private Expression assigned(Expression value, ColumnDefinition column) {
        return SourceError.at(rollup.offset(), () -> typing.assign(value, column.type()));
    }

    private SourceError doesNotAddUp(ColumnDefinition column) {
        return refusal(
                ("\"%s\" would not add up. A total is a plain count, sum, min, max, bool_and or bool_or, without DISTINCT;"
                                + " for an average, keep a sum and a count, and divide in a view")
                        .formatted(column.name()));
    }

    private SourceError notPlain() {
        return refusal("the query may have only totals, WHERE and GROUP BY, over one table");
    }

    private SourceError refusal(String why) {
        return new SourceError(rollup.offset(), SqlState.INVALID_DEFINITION, "ON EXPIRY ADD: " + why);
    }
}
