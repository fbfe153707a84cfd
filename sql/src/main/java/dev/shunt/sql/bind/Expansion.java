package dev.shunt.sql.bind;

import dev.shunt.algebra.Relation;
import dev.shunt.expression.Expression;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses a statement that would grow out of all proportion to its text. Later steps write out a WITH query wherever it
 * is named, a computed column wherever it is used, and the operand of BETWEEN or CASE once for each test. Each of those
 * can double the size, so a few hundred characters could otherwise fill the heap.
 */
final class Expansion {
    private static final int MAX_OPERATORS = 10_000;
    private static final int MAX_COLUMNS = 1664;
    private static final int MAX_ADDED_TERMS = 200_000;
    private static final int TERMS_PER_CHARACTER = 4;
    private static final int TERMS_RESERVED_AT_ONCE = 1 << 10;
    private static final long BYTES_PER_TERM = 150;

    /** How many operators a relation has, and how many terms each of its columns, once all is written out. */
    private record Size(int operators, List<Long> columns) {}

    private final IdentityHashMap<Relation, Size> known = new IdentityHashMap<>();
    private final BitSet offsetsBound = new BitSet();
    private long termsBound;
    private long repeatedTerms;
    private int furthestOffset;

    void countTerm(int offset) {
        Supervision.check();
        furthestOffset = Math.max(furthestOffset, offset);
        if (++termsBound > MAX_ADDED_TERMS + (long) TERMS_PER_CHARACTER * furthestOffset) {
            throw new SourceError(offset, SqlState.LIMIT_EXCEEDED, tooLarge().getMessage());
        }
        // A long text is allowed millions of terms, and its own are all that its tokens have paid for.
        if (termsBound > MAX_ADDED_TERMS) {
            if (offsetsBound.get(offset) && ++repeatedTerms % TERMS_RESERVED_AT_ONCE == 0) {
                Supervision.reserve(TERMS_RESERVED_AT_ONCE * BYTES_PER_TERM);
            }
            offsetsBound.set(offset);
        }
    }

    void check(int offset, Relation query) {
        checkColumns(offset, SourceError.at(offset, () -> sizeOf(query)).columns.size());
    }

    void checkColumns(int offset, int columns) {
        if (columns > MAX_COLUMNS) {
            throw new SourceError(offset, SqlState.LIMIT_EXCEEDED, "a query may have " + MAX_COLUMNS + " columns");
        }
    }

    /** Keys are compared pair by pair. As in PostgreSQL, they have the limit of columns, and one that is repeated counts once. */
    void checkKeys(int offset, Stream<Expression> keys) {
        if (keys.distinct().limit(MAX_COLUMNS + 1).count() > MAX_COLUMNS) {
            throw new SourceError(
                    offset, SqlState.LIMIT_EXCEEDED, "a query may sort or group by " + MAX_COLUMNS + " keys");
        }
    }

    private Size sizeOf(Relation relation) {
        Size size = known.get(relation);
        if (size == null) {
            size = measure(relation);
            if (size.operators > MAX_OPERATORS) {
                throw tooLarge();
            }
            known.put(relation, size);
        }
        return size;
    }

    private Size measure(Relation relation) {
        return switch (relation) {
            case Relation.Scan _, Relation.Values _ ->
                new Size(1, simple(relation.types().size()));
            case Relation.Filter filter -> {
                Size input = sizeOf(filter.input());
                writtenOut(filter.condition(), input.columns);
                yield above(input, input.columns);
            }
            case Relation.Project project -> computed(project.input(), project.columns(), 0);
            case Relation.Aggregate aggregate ->
                computed(aggregate.input(), aggregate.keys(), aggregate.calls().size());
            case Relation.Rank _, Relation.Window _, Relation.Expand _ -> {
                Size input = sizeOf(relation.inputs().getFirst());
                yield above(
                        input,
                        Lists.concatenate(input.columns, simple(relation.types().size() - input.columns.size())));
            }
            case Relation.Sort sort -> above(sizeOf(sort.input()), sizeOf(sort.input()).columns);
            case Relation.Join join -> {
                Size left = sizeOf(join.left());
                Size right = sizeOf(join.right());
                List<Long> both = Lists.concatenate(left.columns, right.columns);
                writtenOut(join.condition(), both);
                yield new Size(
                        left.operators + right.operators + 1, join.kind().keepsRightColumns() ? both : left.columns);
            }
            case Relation.SetOperation set -> {
                Size left = sizeOf(set.left());
                Size right = sizeOf(set.right());
                List<Long> larger = IntStream.range(0, left.columns.size())
                        .mapToObj(column -> Math.max(left.columns.get(column), right.columns.get(column)))
                        .toList();
                yield new Size(left.operators + right.operators + 1, larger);
            }
        };
    }

    private Size computed(Relation from, List<Expression> columns, int aggregates) {
        Size input = sizeOf(from);
        List<Long> terms = columns.stream()
                .map(column -> writtenOut(column, input.columns))
                .toList();
        return above(input, Lists.concatenate(terms, simple(aggregates)));
    }

    private static long writtenOut(Expression expression, List<Long> columns) {
        long terms = terms(expression, columns);
        if (terms > MAX_ADDED_TERMS && terms - terms(expression, simple(columns.size())) > MAX_ADDED_TERMS) {
            throw tooLarge();
        }
        return terms;
    }

    private static long terms(Expression expression, List<Long> columns) {
        return switch (expression) {
            case Expression.Column column -> columns.get(column.index());
            case Expression.Constant _, Expression.Parameter _ -> 1;
            case Expression.Call call -> {
                long sum = 1;
                for (Expression argument : call.arguments()) {
                    sum += terms(argument, columns);
                }
                yield sum;
            }
        };
    }

    private static Size above(Size input, List<Long> columns) {
        return new Size(input.operators + 1, columns);
    }

    private static List<Long> simple(int columns) {
        return Collections.nCopies(columns, 1L);
    }

    private static SqlException tooLarge() {
        return new SqlException(
                SqlState.LIMIT_EXCEEDED, "the statement is too large once the parts that it repeats are written out");
    }
}
