package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.bind.Namespace.Entry;
import dev.shunt.sql.bind.Namespace.Range;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The scope of one SELECT. Its columns are those of its source, then one for each {@link Deferred} value. */
public final class SelectScope {
    private final Environment environment;
    private final FromClause source;
    private final int sourceWidth;
    private final List<Query.NamedWindow> windows;
    private final List<Deferred> deferred = new ArrayList<>();
    private final Map<Expression, Parameter> exports = new LinkedHashMap<>();

    /** Each mention of a column is an object of its own, so that a late error can point at the right one. */
    private final IdentityHashMap<Expression, Integer> mentions = new IdentityHashMap<>();

    public SelectScope(Environment environment, FromClause source) {
        this(environment, source, List.of());
    }

    SelectScope(Environment environment, FromClause source, List<Query.NamedWindow> windows) {
        this.environment = environment;
        this.source = source;
        this.sourceWidth = source.width();
        this.windows = windows;
    }

    Binding binding() {
        return environment.binding();
    }

    Environment forSubqueries() {
        return environment.within(this);
    }

    FromClause source() {
        return source;
    }

    List<Query.NamedWindow> windows() {
        return windows;
    }

    Expression column(Expr.Reference reference) {
        int offset = reference.offset();
        String name = reference.column();
        Optional<Expr.Qualifier> qualifier = reference.table();
        for (SelectScope owner : visibleBlocks()) {
            Namespace names = owner.source.names();
            Optional<Range> range = qualifier.flatMap(names::range);
            if (range.isPresent() || reference.table().isEmpty()) {
                List<Entry> entries = range.map(Range::columns).orElse(names.columns());
                Optional<Expression> value = Namespace.find(entries, name, offset);
                if (value.isPresent()) {
                    return borrow(owner, value.get(), offset);
                }
                if (range.isPresent()) {
                    throw noSuchColumn(qualifier.get().name() + "." + name, reference, entries);
                }
            }
        }
        for (SelectScope owner : visibleBlocks()) {
            Optional<Range> function = owner.source.names().range(name).filter(Range::scalar);
            if (reference.table().isEmpty() && function.isPresent()) {
                return borrow(owner, function.get().columns().getFirst().value(), offset);
            }
        }
        if (reference.table().isPresent()) {
            throw noSuchRange(reference.table().get(), offset);
        }
        throw noSuchColumn('"' + name + '"', reference, source.names().columns());
    }

    List<Entry> expand(Expr.Star star) {
        if (star.table().isEmpty()) {
            if (source.names().ranges().isEmpty()) {
                throw SourceError.syntax(star.offset(), "SELECT * with no tables specified is not valid");
            }
            return borrow(this, Namespace.shown(source.names().columns()), star.offset());
        }
        Expr.Qualifier qualifier = star.table().get();
        for (SelectScope owner : visibleBlocks()) {
            Optional<Range> range = owner.source.names().range(qualifier);
            if (range.isPresent()) {
                return borrow(owner, Namespace.shown(range.get().columns()), star.offset());
            }
        }
        throw noSuchRange(star.table().get(), star.offset());
    }

    /** @param exists false where an outer join has no row for it */
    record WholeRow(List<Entry> columns, Expression exists) {}

    /** Empty unless the term is {@code t.*}, or a table's name that no column has. */
    Optional<WholeRow> wholeRow(Expr term) {
        Optional<Expr.Qualifier> table = switch (term) {
            case Expr.Star star -> star.table();
            case Expr.Reference reference
            when reference.table().isEmpty() && !isColumn(reference) ->
                Optional.of(new Expr.Qualifier(reference.column(), Optional.empty()));
            case Expr _ -> Optional.empty();
        };
        for (SelectScope owner : visibleBlocks()) {
            Optional<Range> range = table.flatMap(owner.source.names()::range);
            if (range.isPresent()) {
                return range.filter(found -> !found.scalar()).map(found -> rowOf(owner, found, term.offset()));
            }
        }
        return Optional.empty();
    }

    private boolean isColumn(Expr.Reference reference) {
        for (SelectScope owner : visibleBlocks()) {
            if (Namespace.find(owner.source.names().columns(), reference.column(), reference.offset())
                    .isPresent()) {
                return true;
            }
        }
        return false;
    }

    /** Only a row id or a key tells a missing row from one of NULLs. */
    private WholeRow rowOf(SelectScope owner, Range range, int offset) {
        if (range.optional() && range.key().isEmpty()) {
            throw SourceError.unsupported(offset, "a whole row of a view or a subquery that an outer join may lack");
        }
        return new WholeRow(
                borrow(
                        owner,
                        Namespace.shown(Namespace.entries(
                                range.rowNames(),
                                range.columns().stream().map(Entry::value).toList())),
                        offset),
                range.optional() ? Aggregator.isPresent(borrow(owner, neverNull(range), offset)) : Expression.TRUE);
    }

    private static Expression neverNull(Range table) {
        return TableDefinition.isRowId(table.rowNames().getLast())
                ? table.columns().getLast().value()
                : table.key().getFirst();
    }

    /** Equal values share a column, which is how GROUP BY and ORDER BY recognise them. */
    Expression defer(Deferred value, int offset) {
        if (!deferred.contains(value)) {
            deferred.add(value);
        }
        return mention(columnOf(value), offset);
    }

    Column columnOf(Deferred value) {
        return new Column(sourceWidth + deferred.indexOf(value), value.type());
    }

    List<Deferred> deferred() {
        return List.copyOf(deferred);
    }

    Optional<Deferred> deferred(Expression expression) {
        return expression instanceof Column column && column.index() >= sourceWidth
                ? Optional.of(deferred.get(column.index() - sourceWidth))
                : Optional.empty();
    }

    /** The outer reference by which a subquery knows a value of this block. */
    Expression export(Expression value) {
        return exports.computeIfAbsent(value, _ -> binding().newOuterReference(value.type()));
    }

    /** What the outer references to this block in a subquery stand for. */
    Map<Parameter, Expression> meanings(Relation subquery) {
        Set<Parameter> used = exports.isEmpty() ? Set.of() : Relations.parameters(subquery);
        var meanings = new LinkedHashMap<Parameter, Expression>();
        exports.forEach((value, reference) -> {
            if (used.contains(reference)) {
                meanings.put(reference, value);
            }
        });
        return meanings;
    }

    /** The leaves of an expression, and in place of a subquery, the columns from outside it that it uses. */
    Stream<Expression> sourcesOf(Expression expression) {
        return Relations.leaves(expression).flatMap(leaf -> {
            if (!(deferred(leaf).orElse(null) instanceof Deferred.Nested nested)) {
                return Stream.of(leaf);
            }
            Relation whole =
                    nested instanceof Deferred.Any any ? new Relation.Filter(any.query(), any.test()) : nested.query();
            return Relations.parameters(whole).stream()
                    .flatMap(reference -> nested.meanings().containsKey(reference)
                            ? sourcesOf(nested.meanings().get(reference))
                            : Stream.of(reference));
        });
    }

    /** Refuses whatever in the expression may not stand in the clause. */
    void check(Expression expression, Clause clause) {
        if (deferred.isEmpty()) {
            return;
        }
        Relations.leaves(expression)
                .forEach(leaf -> deferred(leaf).ifPresent(value -> {
                    clause.check(value, offsetOf(leaf));
                    if (value instanceof Deferred.Nested) {
                        value.inputs().forEach(input -> check(input, clause));
                    }
                }));
    }

    int firstMentionOf(Deferred value) {
        Expression column = columnOf(value);
        return mentions.entrySet().stream()
                .filter(mention -> mention.getKey().equals(column))
                .mapToInt(Map.Entry::getValue)
                .min()
                .orElse(0);
    }

    int offsetOf(Expression column) {
        return mentions.getOrDefault(column, 0);
    }

    private List<SelectScope> visibleBlocks() {
        var blocks = new ArrayList<SelectScope>();
        for (Optional<SelectScope> next = Optional.of(this);
                next.isPresent();
                next = next.get().environment.enclosing()) {
            blocks.add(next.get());
        }
        return blocks;
    }

    private List<Entry> borrow(SelectScope owner, List<Entry> entries, int offset) {
        return entries.stream()
                .map(entry -> new Entry(entry.name(), borrow(owner, entry.value(), offset)))
                .toList();
    }

    private Expression borrow(SelectScope owner, Expression value, int offset) {
        Expression mentioned = owner.mention(value, offset);
        return owner == this ? mentioned : owner.export(mentioned);
    }

    private Expression mention(Expression value, int offset) {
        return Expressions.replaceLeaves(value, leaf -> {
            Expression copy = leaf instanceof Column column ? new Column(column.index(), column.type()) : leaf;
            mentions.put(copy, offset);
            return copy;
        });
    }

    private static SourceError noSuchColumn(String shown, Expr.Reference reference, List<Entry> candidates) {
        String hint = Suggestions.hint(
                reference.column(), candidates.stream().map(Entry::name).toList());
        return new SourceError(
                reference.offset(), SqlState.UNDEFINED_COLUMN, "column " + shown + " does not exist" + hint);
    }

    private SourceError noSuchRange(Expr.Qualifier qualifier, int offset) {
        String name = qualifier.name();
        if (qualifier.table().isPresent()) {
            return new SourceError(
                    offset,
                    SqlState.UNDEFINED_TABLE,
                    "no FROM-clause entry is the table \"" + qualifier.table().get() + "\" without an alias");
        }
        List<String> candidates = source.names().ranges().stream()
                .map(range -> range.name().text())
                .toList();
        return new SourceError(
                offset,
                SqlState.UNDEFINED_TABLE,
                "missing FROM-clause entry for table \"" + name + "\"" + Suggestions.hint(name, candidates));
    }
}
