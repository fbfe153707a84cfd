package dev.shunt.sql.decorrelate;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * The parts into which equalities tie the tables of a FROM, through the queries in it. Between two parts there is a product, or a join
 * without a key. An aggregate's single row belongs to none.
 */
final class TiedTables {
    /** For each table, the number of its part. */
    private final List<Integer> parts = new ArrayList<>();

    /** For each column, the tables that it comes from. */
    private final List<BitSet> sources;

    TiedTables(Relation from) {
        sources = collect(from);
    }

    long parts() {
        return parts.stream().distinct().count();
    }

    /** How many of them these values come from. */
    long partsOf(List<Expression> values) {
        return values.stream()
                .flatMapToInt(value -> tablesOf(value, sources).stream())
                .map(parts::get)
                .distinct()
                .count();
    }

    /** Whether it is an equality with columns on both sides, also one by which a LATERAL subquery is joined back. */
    static boolean isKey(Expression condition) {
        return CarriedFailures.isEquality(condition)
                && ((Expression.Call) condition)
                        .arguments().stream()
                                .noneMatch(side -> Expressions.columns(side).isEmpty());
    }

    private List<BitSet> collect(Relation relation) {
        return switch (relation) {
            case Relation.Filter filter -> tiedBy(filter.condition(), collect(filter.input()));
            case Relation.Project project -> {
                List<BitSet> input = collect(project.input());
                yield project.columns().stream()
                        .map(column -> tablesOf(column, input))
                        .toList();
            }
            case Relation.Join join
            when join.kind() == JoinKind.INNER ->
                tiedBy(join.condition(), Lists.concatenate(collect(join.left()), collect(join.right())));
            case Relation.Join join when join.kind() != JoinKind.FULL -> attached(join);
            default -> Collections.nCopies(Relations.width(relation), tableFor(relation));
        };
    }

    /** The left tables that its condition reads are joined before it, whatever the condition is. */
    private List<BitSet> attached(Relation.Join join) {
        List<BitSet> left = collect(join.left());
        BitSet right = join.kind().keepsRightColumns() ? tableFor(join.right()) : new BitSet();
        List<BitSet> both = Lists.concatenate(left, Collections.nCopies(Relations.width(join.right()), right));
        if (!join.isOnDemand()) {
            tie(tablesOf(join.condition(), both));
        }
        return both.subList(0, Relations.width(join));
    }

    private BitSet tableFor(Relation relation) {
        var table = new BitSet();
        if (!JoinedPart.isSingleRow(relation) && !relation.equals(Relations.ONE_EMPTY_ROW)) {
            table.set(parts.size());
            parts.add(parts.size());
        }
        return table;
    }

    private List<BitSet> tiedBy(Expression condition, List<BitSet> columns) {
        Expressions.conjuncts(condition).stream().filter(TiedTables::isKey).forEach(key -> tie(tablesOf(key, columns)));
        return columns;
    }

    private void tie(BitSet tables) {
        List<Integer> tied = tables.stream().mapToObj(parts::get).toList();
        parts.replaceAll(part -> tied.contains(part) ? tied.getFirst() : part);
    }

    private static BitSet tablesOf(Expression value, List<BitSet> columns) {
        var tables = new BitSet();
        Expressions.columns(value).stream().forEach(column -> tables.or(columns.get(column)));
        return tables;
    }
}
