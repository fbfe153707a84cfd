package dev.shunt.sql.bind;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Parameter;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.sql.decorrelate.RelationBuilder;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.decorrelate.Subquery;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Stacks the operators of one {@link SelectScope}. Every expression passed in is over that block's columns. */
public final class Pipeline {
    private final SelectScope block;
    private final int firstColumn;

    /** Values that the rows hold already, and where. */
    private final Map<Expression, Expression> computed = new HashMap<>();

    private RelationBuilder rows;

    public Pipeline(SelectScope block) {
        this(block, block.source().relation(), 0);
    }

    /** Starts from a relation that holds only some of the block's columns, such as one side of a join. */
    Pipeline(SelectScope block, Relation start, int firstColumn) {
        this.block = block;
        this.firstColumn = firstColumn;
        this.rows = new RelationBuilder(start);
    }

    public Relation relation() {
        return rows.relation();
    }

    public Relation project(List<Expression> columns) {
        List<Expression> resolved = resolve(columns);
        return new Relation.Project(relation(), resolved);
    }

    /** Conjuncts without a subquery go first, so that they lie directly on the joins that they connect. */
    public void keep(Expression condition) {
        var plain = new ArrayList<Expression>();
        var nested = new ArrayList<Expression>();
        for (Expression conjunct : Expressions.conjuncts(condition)) {
            (hasSubquery(conjunct) ? nested : plain).add(conjunct);
        }
        rows.keep(resolve(plain));
        nested.forEach(conjunct -> keepIf(conjunct, true));
    }

    /** From here on, only the keys and the block's aggregates can be used. */
    void group(List<Expression> keys) {
        var outputs = new ArrayList<>(keys);
        List<Expression> resolvedKeys = resolve(keys);
        var calls = new ArrayList<AggregateCall>();
        for (Deferred value : block.deferred()) {
            if (value instanceof Deferred.Aggregate(AggregateCall call)) {
                outputs.add(block.columnOf(value));
                calls.add(Relations.rewrite(call, this::resolve));
            }
        }
        rows = new RelationBuilder(new Relation.Aggregate(relation(), resolvedKeys, List.copyOf(calls)));
        computed.clear();
        List<Expression> columns = Relations.columns(relation());
        for (int index = 0; index < outputs.size(); index++) {
            computed.put(outputs.get(index), columns.get(index));
        }
    }

    /** Keeps the first row of each partition. */
    void keepFirst(List<Expression> partition, List<SortKey> order) {
        Expression place = rows.addRank(RankKind.ROW_NUMBER, resolve(partition), resolveOrder(order));
        rows.keep(List.of(new Call(Function.LESS_OR_EQUAL, List.of(place, Expression.ONE), Type.BOOLEAN)));
    }

    List<SortKey> resolveOrder(List<SortKey> order) {
        return Relations.rewrite(order, this::resolve);
    }

    List<Expression> resolve(List<Expression> expressions) {
        return expressions.stream().map(this::resolve).toList();
    }

    /** Restates an expression over {@link #relation}, which first grows whatever columns that takes. */
    Expression resolve(Expression expression) {
        Expression known = computed.isEmpty() ? null : computed.get(expression);
        if (known != null) {
            return known;
        }
        return switch (expression) {
            case Expression.Constant _, Parameter _ -> expression;
            case Call call -> new Call(call.function(), resolve(call.arguments()), call.type());
            case Column column ->
                block.deferred(column).map(this::compute).orElseGet(() -> Expressions.shift(column, -firstColumn));
        };
    }

    private Expression compute(Deferred value) {
        Expression result = switch (value) {
            case Deferred.Aggregate _ -> throw new IllegalStateException("an aggregate before its grouping");
            case Deferred.Rank rank -> rows.addRank(rank.kind(), resolve(rank.partition()), resolveOrder(rank.order()));
            case Deferred.Total total ->
                rows.addTotal(Relations.rewrite(total.call(), this::resolve), resolve(total.partition()));
            case Deferred.Scalar scalar -> subquery(scalar).scalar();
            case Deferred.Exists exists -> subquery(exists).exists();
            case Deferred.Any any -> subquery(any).any(any.test());
        };
        computed.put(block.columnOf(value), result);
        return result;
    }

    private void keepIf(Expression condition, boolean wanted) {
        Optional<Deferred> value = computed.containsKey(condition) ? Optional.empty() : block.deferred(condition);
        if (condition instanceof Call call && call.function() == Function.NOT && !computed.containsKey(condition)) {
            keepIf(call.arguments().getFirst(), !wanted);
        } else if (value.isPresent() && value.get() instanceof Deferred.Exists exists) {
            subquery(exists).keepExists(wanted);
        } else if (value.isPresent() && value.get() instanceof Deferred.Any any) {
            subquery(any).keepAny(any.test(), wanted);
        } else {
            Expression resolved = resolve(condition);
            rows.keep(List.of(wanted ? resolved : Expressions.not(resolved)));
        }
    }

    private Subquery subquery(Deferred.Nested nested) {
        var meanings = new LinkedHashMap<>(nested.meanings());
        meanings.replaceAll((_, value) -> resolve(value));
        return new Subquery(rows, nested.query(), meanings);
    }

    private boolean hasSubquery(Expression expression) {
        return Relations.leaves(expression)
                .flatMap(leaf -> block.deferred(leaf).stream())
                .anyMatch(Deferred.Nested.class::isInstance);
    }
}
