package dev.shunt.rehearsal;

import dev.shunt.algebra.Relation;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.algebra.rewrite.PushDownFilters;
import dev.shunt.database.Snapshot;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.BackgroundGuard;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.inspect.Definitions;
import dev.shunt.query.QueryRunner;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.rehearsal.BoundedScans.Use;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Lists;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares views of a version that is built, but not live, with a plain evaluation of their SQL on a few real keys.
 *
 * <p>A view's key is those of its columns by which its inputs can be filtered, such as {@code shop} in
 * {@code SELECT shop, sum(amount) ... GROUP BY shop}. Keys come from the view's first rows and from the plain evaluation's,
 * so both surplus and missing rows show. Both sides are read at one point and under one filter, so a check can miss a
 * difference but never makes one up. Safe from any thread.
 */
public final class SpotCheck {
    public sealed interface Outcome {
        record Same() implements Outcome {}

        /** It has no rows, fails on one, needs too many rows or too much memory, or may have other answers. */
        record Undecided() implements Outcome {}

        record Different(String problem) implements Outcome {}
    }

    private static final Logger LOG = LoggerFactory.getLogger(SpotCheck.class);

    private static final int KEYS_FROM_EACH_SIDE = 4;

    /** Of each input, to find keys with. */
    private static final int FIRST_ROWS = 200;

    private final Snapshot snapshot;
    private final Set<StoreId> complete;
    private final long mostRows;
    private final ScanAllowance allowance;
    private final Map<String, Outcome> withinAllowance = new ConcurrentHashMap<>();

    /**
     * @param snapshot has the new version's catalog
     * @param complete the stores that have all their rows in it
     * @param mostRows how many stored rows all quick comparisons together may read. Confirming a difference takes more
     */
    public SpotCheck(Snapshot snapshot, Set<StoreId> complete, long mostRows) {
        this.snapshot = snapshot;
        this.complete = complete;
        this.mostRows = mostRows;
        allowance = new ScanAllowance(mostRows);
    }

    /**
     * Compares quickly if the allowance suffices. Otherwise the shards scan as many rows as it takes, until the thread is interrupted.
     *
     * @throws SqlException if the snapshot has lost its point, or the thread is interrupted
     */
    public Outcome compare(ViewDefinition view) {
        Outcome quick = compareQuickly(view);
        var unbounded = new NextSnapshot(snapshot, complete, Optional.empty());
        if (!(quick instanceof Outcome.Undecided && allowance.hasRunOut())) {
            return quick;
        }
        Outcome guessed = undecidedIfTooMuch(view, () -> compareOnGuessedKeys(view, unbounded));
        return guessed instanceof Outcome.Undecided
                ? undecidedIfTooMuch(view, () -> compareOnKeys(view, unbounded, unbounded))
                : guessed;
    }

    /**
     * A total has no first row before all its input has been scanned. So the plain evaluation's keys are guessed from the first rows of
     * its inputs. Undecided if none of them proves to be a key of its true result, as rows that the view lacks could then not show.
     */
    private Outcome compareOnGuessedKeys(ViewDefinition view, Snapshot unbounded) {
        Relation definition = Definitions.atTimeOf(unbounded, view.query());
        List<Object[]> guessed = firstRows(definition, NextSnapshot.ofFirstRows(snapshot, complete, FIRST_ROWS));
        if (guessed.isEmpty()) {
            return new Outcome.Undecided();
        }
        var stored = new Relation.Scan(view.name(), definition.types());
        List<Expression> keys = keysOf(Lists.concatenate(firstRows(stored, unbounded), guessed), definition);
        Sides rows = readSides(definition, stored, keys, unbounded);
        Evaluator isGuessed = Evaluator.lenient(Expressions.and(keysOf(guessed, definition)));
        Outcome outcome = judge(Relations.filter(definition, keys), rows);
        return outcome instanceof Outcome.Same && rows.plain.stream().noneMatch(isGuessed::test)
                ? new Outcome.Undecided()
                : outcome;
    }

    /**
     * Compares within the allowance, which each view draws on only once.
     *
     * @throws SqlException if the snapshot has lost its point, or the thread is interrupted
     */
    public Outcome compareQuickly(ViewDefinition view) {
        if (!withinAllowance.containsKey(view.name())) {
            withinAllowance.put(
                    view.name(),
                    undecidedIfTooMuch(
                            view,
                            () -> compareOnKeys(
                                    view,
                                    bounded(allowance, Optional.empty(), Use.FIRST_ROWS),
                                    bounded(allowance, Optional.empty(), Use.ALL_ROWS))));
        }
        return withinAllowance.get(view.name());
    }

    /**
     * Compares on the keys of these rows, if all its inputs can be read by key. It draws on the allowance, and scans nothing.
     *
     * @throws SqlException if the snapshot has lost its point, or the thread is interrupted
     */
    public Outcome compareByKeys(ViewDefinition view, List<Object[]> examples) {
        Snapshot byKey = bounded(allowance, Optional.empty(), Use.BY_KEY);
        return undecidedIfTooMuch(view, () -> {
            Relation definition =
                    Definitions.atTimeOf(new NextSnapshot(snapshot, complete, Optional.empty()), view.query());
            List<Expression> keys = keysOf(examples, definition);
            var stored = new Relation.Scan(view.name(), definition.types());
            return judge(Relations.filter(definition, keys), readSides(definition, stored, keys, byKey));
        });
    }

    /** Enough of a view's rows to take keys from. */
    static List<Object[]> someOf(List<Object[]> rows) {
        int count = Math.min(rows.size(), KEYS_FROM_EACH_SIDE);
        return IntStream.range(0, count)
                .mapToObj(index -> rows.get(index * rows.size() / count))
                .toList();
    }

    private static Outcome undecidedIfTooMuch(ViewDefinition view, Supplier<Outcome> comparison) {
        try {
            return Rehearser.guarded(comparison);
        } catch (SqlException failure) {
            rethrowIfLostOrStopped(failure);
            LOG.debug("could not compare {}: {}", view.name(), failure.getMessage());
        } catch (BackgroundGuard.Overrun tooMuch) {
            LOG.debug("could not compare {}", view.name(), tooMuch);
        }
        return new Outcome.Undecided();
    }

    private Outcome compareOnKeys(ViewDefinition view, Snapshot forFirstRows, Snapshot forAllRows) {
        Relation definition = Definitions.atTimeOf(forAllRows, view.query());
        var stored = new Relation.Scan(view.name(), definition.types());
        Sides first = sideBySide(definition, stored, query -> firstRows(query, forFirstRows));
        List<Object[]> examples = Lists.concatenate(first.stored, first.plain);
        if (examples.isEmpty()) {
            return new Outcome.Undecided();
        }
        List<Expression> keys = keysOf(examples, definition);
        return judge(Relations.filter(definition, keys), readSides(definition, stored, keys, forAllRows));
    }

    /** A test for each column of the view's key, which the examples pass. */
    private static List<Expression> keysOf(List<Object[]> examples, Relation definition) {
        return Definitions.filterableColumns(definition).stream()
                .map(column -> among(examples, column))
                .toList();
    }

    private static Sides readSides(Relation definition, Relation stored, List<Expression> keys, Snapshot rows) {
        return sideBySide(
                Relations.filter(definition, keys), Relations.filter(stored, keys), query -> rowsOf(query, rows));
    }

    private Outcome judge(Relation plain, Sides rows) {
        RowDifference difference = RowDifference.between(rows.plain, rows.stored);
        if (difference.isEmpty()) {
            return new Outcome.Same();
        }
        return hasOtherAnswers(plain, rows.plain)
                ? new Outcome.Undecided()
                : new Outcome.Different(difference.describe());
    }

    private record Sides(List<Object[]> plain, List<Object[]> stored) {}

    /** The swap waits for both, and each mostly waits for the shards. */
    private static Sides sideBySide(
            Relation plain, Relation stored, java.util.function.Function<Relation, List<Object[]>> read) {
        var other = new FutureTask<>(() -> Rehearser.guarded(() -> read.apply(stored)));
        Thread.ofPlatform().name("spot-check").daemon().start(other);
        try {
            return new Sides(read.apply(plain), other.get());
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof RuntimeException cause
                    ? cause
                    : new CompletionException(failure.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        } finally {
            other.cancel(true);
        }
    }

    /** As many as come within the allowance. */
    private static List<Object[]> firstRows(Relation query, Snapshot forFirstRows) {
        var first = new ArrayList<Object[]>();
        try (RowCursor rows = run(query, forFirstRows)) {
            for (Object[] row = rows.next();
                    row != null;
                    row = first.size() < KEYS_FROM_EACH_SIDE ? rows.next() : null) {
                first.add(row);
            }
        } catch (SqlException failure) {
            rethrowIfLostOrStopped(failure);
        }
        return first;
    }

    /** Whether the column has one of the values that it has in these rows. */
    private static Expression among(List<Object[]> rows, Expression.Column column) {
        List<Expression> values = rows.stream()
                .map(row -> row[column.index()])
                .filter(value -> value != null)
                .<Expression>map(value -> new Expression.Constant(value, column.type()))
                .distinct()
                .toList();
        Expression isNull = Calls.of(Function.IS_NULL, column);
        if (values.isEmpty()) {
            return isNull;
        }
        Expression listed = Calls.of(Function.IN, Lists.concatenate(List.of(column), values));
        return rows.stream().anyMatch(row -> row[column.index()] == null)
                ? Calls.of(Function.OR, listed, isNull)
                : listed;
    }

    /** Whether SQL leaves the answer open: an order has ties, or the answer depends on the order in which rows are read. */
    private boolean hasOtherAnswers(Relation plain, List<Object[]> answer) {
        var unbounded = new NextSnapshot(snapshot, complete, Optional.empty());
        return Definitions.ties(PushDownFilters.apply(plain))
                        .anyMatch(ties -> !rowsOf(ties, unbounded).isEmpty())
                || (Definitions.choosesAmongEqualValues(plain)
                        && IntStream.range(0, PlainEvaluation.OTHER_ORDERS)
                                .mapToObj(seed -> bounded(
                                        new ScanAllowance(mostRows), Optional.of(new Random(seed)), Use.ALL_ROWS))
                                .anyMatch(shuffled -> !RowDifference.between(answer, rowsOf(plain, shuffled))
                                        .isEmpty()));
    }

    private Snapshot bounded(ScanAllowance rows, Optional<Random> order, Use use) {
        return new NextSnapshot(snapshot, complete, Optional.of(new BoundedScans(snapshot, rows, order, use)));
    }

    private static List<Object[]> rowsOf(Relation query, Snapshot rows) {
        return PlainEvaluation.rowsOf(run(query, rows));
    }

    private static RowCursor run(Relation query, Snapshot rows) {
        return new QueryRunner(new MemoryAllowance(PlainEvaluation.MOST_BYTES)).run(query, List.of(), rows);
    }

    /** A scan that was interrupted has cleared the thread's flag, so nothing would stop a further attempt. */
    private static void rethrowIfLostOrStopped(SqlException failure) {
        if (failure.state() == SqlState.SERIALIZATION_FAILURE || failure.state() == SqlState.QUERY_CANCELED) {
            throw failure;
        }
    }
}
