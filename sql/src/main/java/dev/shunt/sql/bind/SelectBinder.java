package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Ordering;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds one SELECT with its ORDER BY and LIMIT. */
final class SelectBinder {
    private static final int MOST_GROUPING_SETS = 4096;

    private final Query.Select select;
    private final SelectScope block;
    private final TermBinder terms;
    private final Outputs outputs;
    private final Pipeline pipeline;
    private final boolean nested;

    SelectBinder(Query.Select select, Environment environment) {
        this.nested = environment.enclosing().isPresent();
        this.select = select;
        this.block = new SelectScope(environment, new FromBinder(environment).bind(select.from()), select.windows());
        this.terms = new TermBinder(block);
        this.outputs = withKeysApart(new Outputs(terms.items(select.items(), Clause.SELECT)));
        this.pipeline = new Pipeline(block);
    }

    BoundQuery bind(List<Ordering> orderBy, Page page) {
        Expression where = terms.condition(select.where(), Clause.WHERE);
        Expression having = terms.condition(select.having(), Clause.HAVING);
        List<SortKey> order = orderBy.stream()
                .map(key -> new SortKey(sortKey(key.value()), key.descending(), key.nullsFirst()))
                .toList();
        List<Expression> distinctOn =
                select.distinctOn().stream().map(this::sortKey).toList();
        checkKeys(Stream.concat(SortKey.values(order).stream(), distinctOn.stream()));
        List<List<Expression>> sets = groupingSets();
        checkKeys(sets.stream().flatMap(List::stream));

        // Only a subquery can be correlated. Any other query's LIMIT meets its rows in their sequence.
        boolean cutsWithoutOrder = nested && page.keepsOrder() && page.cuts() && order.isEmpty();
        // A subquery's value is joined to the rows, which would hide their order from a reader of this query.
        boolean handsOn = order.isEmpty()
                && !block.deferred().isEmpty()
                && block.deferred().stream().allMatch(Deferred.Nested.class::isInstance);
        if ((cutsWithoutOrder || handsOn || block.deferred().stream().anyMatch(Deferred::lacksOrder))
                && block.binding().subqueries() != Subqueries.UNORDERED) {
            block.source().ordered().ifPresent(pipeline::inheritOrder);
        }
        pipeline.keep(where);
        if (isGrouped()) {
            var used = new ArrayList<>(outputs.values());
            used.addAll(SortKey.values(order));
            used.addAll(distinctOn);
            used.add(having);
            Grouping grouping = Grouping.of(block, sets, used);
            pipeline.group(grouping.keys(), grouping.sets());
            pipeline.keep(having);
        }
        List<Expression> keys = Lists.concatenate(SortKey.values(order), distinctOn);
        // As in PostgreSQL, set-returning functions wait until after a sort that does not need them, and so after
        // DISTINCT ON.
        boolean picksFirst = !distinctOn.isEmpty()
                && !order.isEmpty()
                && pipeline.wouldExpand(outputs.values())
                && !pipeline.wouldExpand(keys);
        if (picksFirst) {
            pipeline.addWindows();
            keepFirst(distinctOn, order);
        }
        pipeline.expandAfterWindows(Lists.concatenate(outputs.values(), keys));
        return select.distinct()
                ? distinct(orderBy, order, page)
                : project(picksFirst ? List.of() : distinctOn, order, page);
    }

    private boolean isGrouped() {
        return !select.groupBy().isEmpty()
                || select.having().isPresent()
                || block.deferred().stream()
                        .anyMatch(
                                value -> value instanceof Deferred.Aggregate || value instanceof Deferred.MissingKeys);
    }

    /** Each way to take one set from each item of GROUP BY. */
    private List<List<Expression>> groupingSets() {
        List<List<Expression>> sets = List.of(List.of());
        for (Query.GroupingSets item : select.groupBy()) {
            if ((long) sets.size() * item.sets().size() > MOST_GROUPING_SETS) {
                throw new SourceError(
                        item.offset(),
                        SqlState.LIMIT_EXCEEDED,
                        "a query may have " + MOST_GROUPING_SETS + " grouping sets");
            }
            List<List<Expression>> own = item.sets().stream()
                    .map(set -> set.stream().map(this::groupKey).toList())
                    .toList();
            if (own.size() > 1 && own.stream().flatMap(List::stream).anyMatch(Constant.class::isInstance)) {
                throw SourceError.unsupported(item.offset(), "a constant in ROLLUP, CUBE or GROUPING SETS");
            }
            sets = sets.stream()
                    .flatMap(earlier -> own.stream().map(set -> union(earlier, set)))
                    .toList();
        }
        return sets;
    }

    private List<Expression> union(List<Expression> first, List<Expression> second) {
        Supervision.check();
        List<Expression> keys =
                Stream.concat(first.stream(), second.stream()).distinct().toList();
        checkKeys(keys.stream());
        return keys;
    }

    private void checkKeys(Stream<Expression> keys) {
        block.binding().expansion().checkKeys(select.offset(), keys);
    }

    private BoundQuery project(List<Expression> distinctOn, List<SortKey> order, Page page) {
        // Resolved first, as window functions must see the rows that DISTINCT ON drops.
        List<Expression> columns = pipeline.resolve(outputs.values());
        List<SortKey> sortKeys =
                order.isEmpty() && page.cuts() ? pipeline.inheritedOrder() : pipeline.resolveOrder(order);
        if (!distinctOn.isEmpty()) {
            keepFirst(distinctOn, order);
        }
        Relation rows = page.apply(pipeline.relation(), sortKeys);
        FromClause source = block.source();
        Optional<OrderedRows> ordered = OrderedRows.of(rows, order.isEmpty() ? pipeline.inheritedOrder() : sortKeys)
                .or(() -> source.ordered().flatMap(own -> own.through(rows, source.relation())));
        return new BoundQuery(
                select.offset(),
                new Relation.Project(rows, columns),
                outputs.names(),
                ordered.map(own -> own.project(columns)));
    }

    private void keepFirst(List<Expression> distinctOn, List<SortKey> order) {
        pipeline.keepFirst(distinctOn.stream().distinct().toList(), orderWithin(distinctOn, order));
    }

    /** The part of the order that decides which row DISTINCT ON keeps. */
    private List<SortKey> orderWithin(List<Expression> distinctOn, List<SortKey> order) {
        int offset = select.distinctOn().getFirst().offset();
        if (order.isEmpty()) {
            block.binding().refuseInDefinition(offset, "DISTINCT ON without ORDER BY");
        }
        List<SortKey> rest = order.stream()
                .dropWhile(key -> distinctOn.contains(key.value()))
                .toList();
        var leading = new HashSet<>(SortKey.values(order.subList(0, order.size() - rest.size())));
        if (!rest.isEmpty() && !leading.containsAll(distinctOn)) {
            throw new SourceError(
                    offset,
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
        return rest;
    }

    private BoundQuery distinct(List<Ordering> orderBy, List<SortKey> order, Page page) {
        List<Expression> values = outputs.values().stream()
                .map(value -> block.binding().settled(select.offset(), value))
                .toList();
        for (int index = 0; index < order.size(); index++) {
            if (!values.contains(order.get(index).value())) {
                throw new SourceError(
                        orderBy.get(index).value().offset(),
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
            }
        }
        List<Expression> keys = pipeline.resolve(values);
        var distinct = new Relation.Aggregate(pipeline.relation(), keys, List.of());
        List<Expression> columns = Relations.columns(distinct);
        List<SortKey> sortKeys = SortKey.rewrite(order, value -> columns.get(values.indexOf(value)));
        Relation rows = page.apply(distinct, sortKeys);
        return new BoundQuery(select.offset(), rows, outputs.names(), OrderedRows.of(rows, sortKeys));
    }

    /** A bare name in ORDER BY means an output column if it can. With COLLATE it is no longer bare. */
    private Expression sortKey(Expr term) {
        boolean isInput = term instanceof Expr.Collated && input(term).isPresent();
        Optional<Expression> output = isInput ? Optional.empty() : outputs.find(term);
        Expression value = output.orElseGet(() -> terms.bind(term, Clause.ORDER_BY));
        return block.binding().settled(term.offset(), value);
    }

    /** A bare name in GROUP BY means an input column if it can. */
    private Expression groupKey(Expr term) {
        Optional<Expression> output = input(term).isPresent() ? Optional.empty() : outputs.find(term);
        Expression value = output.orElseGet(() -> terms.bind(term));
        block.check(value, Clause.GROUP_BY);
        return block.binding().settled(term.offset(), value);
    }

    /** The column of FROM, if the term is just its name. */
    private Optional<Expression> input(Expr term) {
        return Expr.Collated.strip(term) instanceof Expr.Reference reference
                        && reference.table().isEmpty()
                ? Namespace.find(block.source().names().columns(), reference.column(), term.offset())
                : Optional.empty();
    }

    /** Two output columns that grouping sets name are two keys even if they are equal, since a set may lack just one. */
    private Outputs withKeysApart(Outputs given) {
        if (select.groupBy().stream().allMatch(item -> item.sets().size() == 1)) {
            return given;
        }
        return given.apart(select.groupBy().stream()
                .flatMap(item -> item.sets().stream().flatMap(List::stream))
                .map(term -> input(term).map(given.values()::indexOf).orElseGet(() -> given.positionOf(term)))
                .collect(Collectors.toSet()));
    }
}
