package dev.shunt.inspect;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.Relation;
import dev.shunt.database.Snapshot;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.inspect.Inspection.Request;
import dev.shunt.inspect.Inspection.RowCounts;
import dev.shunt.query.QueryRunner;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds the rows by which two relations of the same types differ.
 *
 * <p>First each side is boiled down to sums of row hashes, in buckets. That takes no memory, and shards send only a hash
 * for a row that they hold. Only buckets whose sums differ are then read again, and compared row by row.
 */
final class RowComparison {
    private static final int BUCKETS = 4096;

    private final QueryRunner runner;
    private final Snapshot snapshot;
    private final Relation first;
    private final Relation second;
    private final List<Expression> columns;
    private final Expression hash;

    RowComparison(QueryRunner runner, Snapshot snapshot, Relation first, Relation second) {
        this.runner = runner;
        this.snapshot = snapshot;
        this.first = first;
        this.second = second;
        columns = Expressions.identity(first.types());
        hash = Calls.of(Function.HASH, Lists.concatenate(columns, List.of(Expression.ONE)));
    }

    /** The sample is drawn by the columns that let {@code first} read the least. If it has no row, all are compared. */
    RowCounts run(Request request, List<String> names) {
        Optional<Expression> sample = Sampling.predicate(first, request.share(), request.seed());
        List<Expression> conditions = new ArrayList<>(sample.stream().toList());
        var balance = new long[BUCKETS];
        long compared = digest(Relations.filter(first, conditions), balance, -1);
        long comparedWith = digest(Relations.filter(second, conditions), balance, 1);
        if (sample.isPresent() && compared + comparedWith == 0) {
            return run(new Request(request.name(), 1, request.seed(), request.examples()), names);
        }
        List<Expression> unequal = IntStream.range(0, BUCKETS)
                .filter(bucket -> balance[bucket] != 0)
                .mapToObj(RowComparison::number)
                .toList();
        var differences = new Differences(request.examples());
        if (!unequal.isEmpty()) {
            if (unequal.size() < BUCKETS / 2) {
                Expression bucket = Calls.of(Function.BIT_AND, hash, number(BUCKETS - 1));
                conditions.add(Calls.of(Function.IN, Lists.concatenate(List.of(bucket), unequal)));
            }
            read(surpluses(conditions), differences::add);
        }
        return differences.counts(sample.isPresent() ? request.share() : 1, compared, names);
    }

    /** Gives the number of rows. */
    private long digest(Relation rows, long[] balance, int sign) {
        return read(new Relation.Project(rows, List.of(hash)), row -> {
            long rowHash = (Long) row[0];
            balance[(int) rowHash & (BUCKETS - 1)] += sign * (rowHash | 1);
        });
    }

    /** Each distinct row, followed by how many more of it the second side has. */
    private Relation surpluses(List<Expression> conditions) {
        Relation both = Relations.unionAll(List.of(signed(first, conditions, -1), signed(second, conditions, 1)));
        var sign = new Expression.Column(columns.size(), Type.INT);
        return new Relation.Aggregate(
                both,
                columns,
                List.of(new AggregateCall(AggregateCall.Kind.SUM, sign, false, Expression.TRUE, Type.BIGINT)));
    }

    private Relation signed(Relation rows, List<Expression> conditions, int sign) {
        return new Relation.Project(
                Relations.filter(rows, conditions), Lists.concatenate(columns, List.of(number(sign))));
    }

    private long read(Relation query, Consumer<Object[]> reader) {
        long count = 0;
        try (RowCursor rows = runner.run(query, List.of(), snapshot)) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                reader.accept(row);
                count++;
            }
        }
        return count;
    }

    private static Expression number(int value) {
        return new Expression.Constant((long) value, Type.INT);
    }
}
