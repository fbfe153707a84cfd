package dev.shunt.rehearsal;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.expression.Clock;
import dev.shunt.expression.Expression;
import dev.shunt.planner.GraphVersion;
import dev.shunt.query.operator.Interrupts;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Lists;
import dev.shunt.value.RowCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One run of a plan in a {@link Sandbox}: it builds the live version, migrates under writes, and then writes on until the
 * tables are empty. Each view is compared with its definition over its own inputs, so the blame falls on the first that is wrong.
 */
final class RehearsalRun {
    private final GraphVersion live;
    private final GraphVersion next;
    private final Excerpt excerpt;
    private final RandomRows rows;
    private final Reproduction reproduction;
    private final BiConsumer<String, List<Object[]>> compared;

    /** The views that it compares while they have rows are added to {@code compared}. */
    RehearsalRun(GraphVersion live, GraphVersion next, Excerpt excerpt, RandomRows rows, Set<String> compared) {
        this(live, next, excerpt, rows, (view, _) -> compared.add(view));
    }

    private RehearsalRun(
            GraphVersion live,
            GraphVersion next,
            Excerpt excerpt,
            RandomRows rows,
            BiConsumer<String, List<Object[]>> compared) {
        this.live = live;
        this.next = next;
        this.excerpt = excerpt;
        this.compared = compared;
        this.rows = rows;
        reproduction = new Reproduction(live, next);
    }

    /**
     * Migrates tables that hold these rows, and compares once. No row is made up, and none goes into a script for the log.
     * Throws whatever the engine does, as the rows may just be too many.
     */
    static Optional<WrongView> onRealRows(
            GraphVersion live,
            GraphVersion next,
            Excerpt excerpt,
            List<RowChange> real,
            BiConsumer<String, List<Object[]>> compared) {
        try (var sandbox = new Sandbox()) {
            sandbox.fill(excerpt.before(), List.of());
            sandbox.write(excerpt.before(), FittingRows.among(real, live, next));
            sandbox.fill(excerpt.transition(), List.of());
            sandbox.write(excerpt.after(), List.of());
            return new RehearsalRun(live, next, excerpt, new RandomRows(ValueMix.PLAIN, 0, Map.of(), 0), compared)
                    .compareAll(sandbox)
                    .map(failed -> new WrongView(failed.view(), failed.problem()));
        }
    }

    /** Throws whatever the engine does on the live version, as that says nothing of the plan. */
    Optional<RehearsalOutcome.Failed> run() {
        return run(writes(live, 1, 0), _ -> Optional.empty());
    }

    /** The same for tables that start with these rows, and have them again at the first comparison. */
    Optional<RehearsalOutcome.Failed> runOn(DrawnGraph found) {
        return run(writes(live, table -> replace(table, found)), sandbox -> {
            sandbox.write(excerpt.after(), writes(next, table -> replace(table, found)));
            return compareAll(sandbox);
        });
    }

    private List<RowChange> replace(Catalog.Writable table, DrawnGraph found) {
        return next.catalog().tables().entrySet().stream()
                .filter(later ->
                        later.getValue().store().id().equals(table.store().id()))
                .findFirst()
                .map(later -> rows.replace(table, later.getValue(), found.rowsOf(later.getKey())))
                .orElseGet(() -> rows.upserts(table, 1));
    }

    private Optional<RehearsalOutcome.Failed> run(
            List<RowChange> firstRows, Function<Sandbox, Optional<RehearsalOutcome.Failed>> afterSwap) {
        try (var sandbox = new Sandbox()) {
            sandbox.fill(excerpt.before(), List.of());
            sandbox.write(excerpt.before(), firstRows);
            try {
                sandbox.fill(excerpt.transition(), writes(live, 0.15, 0.05));
                reproduction.swap();
                return afterSwap
                        .apply(sandbox)
                        .or(() -> writeAndCompare(sandbox, 0.2, 0.3))
                        .or(() -> writeAndCompare(sandbox, 0, 1))
                        .or(() -> overflow(sandbox));
            } catch (CompletionException failure) {
                if (failure.getCause() instanceof StoreFailure stores && !isThePlansFault(stores)) {
                    throw failure;
                }
                return Optional.of(
                        failed(excerpt.views().getFirst(), "the engine cannot run the plan: " + rootOf(failure)));
            }
        }
    }

    /** Without a cause there was only too much work. A live store that throws must not stop its own replacement. */
    private boolean isThePlansFault(StoreFailure failure) {
        return failure.getCause() != null
                && !live.dataflow().storesById().keySet().containsAll(failure.stores());
    }

    /** A total that does not fit its type must make its view fail, and not show NULL. */
    private Optional<RehearsalOutcome.Failed> overflow(Sandbox sandbox) {
        return rows.turnToExtremes() ? writeAndCompare(sandbox, 0.5, 0) : Optional.empty();
    }

    private Optional<RehearsalOutcome.Failed> writeAndCompare(Sandbox sandbox, double written, double deleted) {
        sandbox.write(excerpt.after(), writes(next, written, deleted));
        return compareAll(sandbox);
    }

    private Optional<RehearsalOutcome.Failed> compareAll(Sandbox sandbox) {
        var contents = new HashMap<String, Optional<List<Object[]>>>();
        Function<String, Optional<List<Object[]>>> reader =
                name -> contents.computeIfAbsent(name, _ -> read(sandbox, next.catalog(), name));
        return excerpt.views().stream()
                .flatMap(view -> compare(view, reader).map(problem -> failed(view, problem)).stream())
                .findFirst();
    }

    /** Empty if the view fails, or has too many rows. */
    static Optional<List<Object[]>> read(Sandbox sandbox, Catalog catalog, String name) {
        Interrupts.check();
        try {
            Catalog.Readable readable = catalog.relations().get(name);
            if (readable.flows().stream().allMatch(flow -> flow.clockReaders().isEmpty())) {
                return sandbox.read(readable);
            }
            UnaryOperator<Expression> timed =
                    atTimeOf(read(sandbox, catalog, ClockTables.LATEST).orElseThrow());
            List<Flow> flows =
                    readable.flows().stream().map(flow -> flow.rewrite(timed)).toList();
            return sandbox.read(new Catalog.Readable(readable.fields(), flows, readable.checks()));
        } catch (SqlException tooManyRows) {
            return Optional.empty();
        }
    }

    static Optional<Instant> floorOfTime(GraphVersion live, GraphVersion next) {
        return Stream.of(live, next)
                .flatMap(version -> ClockTables.floorIn(version.catalog()).stream())
                .max(Comparator.naturalOrder());
    }

    /** The time is the latest tick, so this one keeps it from going back beyond its floor, whichever are drawn or deleted. */
    private List<RowChange> tickAtFloor(Catalog.Writable table) {
        return floorOfTime(live, next)
                .filter(_ -> table.definition().name().equals(ClockTables.TICKS))
                .map(floor -> new Object[] {Clock.constant(floor).value()})
                .map(row -> new RowChange(table.store().id(), KeyCodec.encode(row), RowCodec.encode(row)))
                .stream()
                .toList();
    }

    /** The ticks are drawn like any table's rows, so the time lies among the other timestamps, and moves. */
    static UnaryOperator<Expression> atTimeOf(List<Object[]> clock) {
        var time = new Expression.Constant(clock.getFirst()[0], Type.TIMESTAMPTZ);
        return expression -> Clock.at(time, expression);
    }

    /** Says what is wrong, if anything is known to be. */
    private Optional<String> compare(ViewDefinition view, Function<String, Optional<List<Object[]>>> reader) {
        List<String> names = next.views().get(view.name()).inputs();
        var inputs = new LinkedHashMap<String, List<Object[]>>();
        names.forEach(name -> reader.apply(name).ifPresent(read -> inputs.put(name, read)));
        Optional<List<Object[]>> actual = reader.apply(view.name());
        if (actual.isEmpty() || inputs.size() < names.size()) {
            return Optional.empty();
        }
        boolean usesTime = ClockTables.isNeededBy(view.query());
        Relation query = usesTime ? view.query().rewrite(atTimeOf(inputs.get(ClockTables.LATEST))) : view.query();
        var plain = new PlainEvaluation(query, next.catalog(), inputs);
        try {
            RowDifference difference = RowDifference.between(plain.rows(), actual.get());
            if (!difference.isEmpty()) {
                return plain.hasOtherAnswers() ? Optional.empty() : Optional.of(difference.describe());
            }
        } catch (SqlException failure) {
            // SQL does not say on which rows an expression is evaluated, so one of the two may fail alone.
            // What fails by the time has no check, as each read looks for it.
            boolean isUnwatched = !usesTime
                    && next.catalog().relations().get(view.name()).checks().isEmpty();
            boolean overflows = failure.state() == SqlState.NUMERIC_OUT_OF_RANGE
                    || failure.state() == SqlState.DATETIME_OUT_OF_RANGE;
            return isUnwatched && overflows && rows.areExtreme()
                    ? Optional.of("it cannot fail, but should with: " + failure.getMessage())
                    : Optional.empty();
        }
        if (!actual.get().isEmpty()) {
            compared.accept(view.name(), actual.get());
        }
        return Optional.empty();
    }

    /** Deletes and then writes about these shares of each table. */
    private List<RowChange> writes(GraphVersion version, double written, double deleted) {
        return writes(version, table -> Lists.concatenate(rows.deletes(table, deleted), rows.upserts(table, written)));
    }

    private List<RowChange> writes(GraphVersion version, Function<Catalog.Writable, List<RowChange>> toTable) {
        Set<StoreId> used = excerpt.transition().storesById().keySet();
        var changes = new ArrayList<RowChange>();
        for (Catalog.Writable table : new TreeMap<>(version.catalog().tables()).values()) {
            if (used.contains(table.store().id())) {
                List<RowChange> own = toTable.apply(table);
                own = version.number() == live.number() ? FittingRows.among(own, live, next) : own;
                own = Lists.concatenate(own, tickAtFloor(table));
                reproduction.write(table, own);
                changes.addAll(own);
            }
        }
        return changes;
    }

    private RehearsalOutcome.Failed failed(ViewDefinition view, String problem) {
        return new RehearsalOutcome.Failed(view.name(), problem, reproduction.of(view.name()));
    }

    private static Throwable rootOf(Throwable failure) {
        return failure.getCause() == null ? failure : rootOf(failure.getCause());
    }
}
