package dev.shunt.rehearsal;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Relation;
import dev.shunt.dataflow.Catalog;
import dev.shunt.inspect.Definitions;
import dev.shunt.query.operator.Interrupts;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** Made-up rows for each table, and what a {@link PlainEvaluation} makes of them in the views. A view is computed once it is asked for. */
final class DrawnGraph {
    /** The view's own SQL fails on these rows, or gives too many. */
    static final class ViewFails extends RuntimeException {
        private static final long serialVersionUID = 1;

        final String view;
        final boolean isTooLarge;

        private ViewFails(String view, boolean isTooLarge) {
            super(view, null, false, false);
            this.isTooLarge = isTooLarge;
            this.view = view;
        }
    }

    /** Any other evaluation is one step. */
    private static final int STEPS_FOR_TOO_MANY_ROWS = 500;

    private final Catalog catalog;
    private final Map<String, Relation> queries;
    private final IntConsumer steps;
    private final Map<String, Set<String>> tablesByView;
    private final Map<String, List<Object[]>> contents;

    /** A table's rows have its columns in their declared order. */
    DrawnGraph(Catalog catalog, Map<String, Relation> queries, Map<String, List<Object[]>> tables, IntConsumer steps) {
        this.catalog = catalog;
        this.queries = queries;
        this.steps = steps;
        tablesByView = new HashMap<>();
        contents = new HashMap<>(tables);
    }

    private DrawnGraph(DrawnGraph other) {
        catalog = other.catalog;
        queries = other.queries;
        steps = other.steps;
        tablesByView = other.tablesByView;
        contents = new HashMap<>(other.contents);
    }

    /** With other rows in one table. */
    DrawnGraph with(String table, List<Object[]> rows) {
        var changed = new DrawnGraph(this);
        changed.contents.keySet().removeIf(name -> tablesOf(name).contains(table));
        changed.contents.put(table, rows);
        return changed;
    }

    /** Those that a table or view is computed from, in the order in which its SQL names them. */
    Set<String> tablesOf(String name) {
        Set<String> tables = tablesByView.get(name);
        if (tables == null) {
            tables = new LinkedHashSet<>(queries.containsKey(name) ? Set.of() : Set.of(name));
            for (String input : queries.containsKey(name) ? Definitions.inputs(queries.get(name)) : List.<String>of()) {
                tables.addAll(tablesOf(input));
            }
            tablesByView.put(name, tables);
        }
        return tables;
    }

    /** @throws ViewFails also for a view that it reads */
    List<Object[]> rowsOf(String name) {
        if (!contents.containsKey(name)) {
            contents.put(name, evaluate(name, queries.get(name), PlainEvaluation::rows));
        }
        return contents.get(name);
    }

    /** Counts the rows of a part of a view's query, but no more than so many. */
    int count(String view, Relation part, int most) {
        return evaluate(view, part, plain -> plain.count(most));
    }

    private <T> T evaluate(String view, Relation query, Function<PlainEvaluation, T> result) {
        var inputs = new HashMap<String, List<Object[]>>();
        Definitions.inputs(query).forEach(input -> inputs.put(input, rowsOf(input)));
        Relation timed = query;
        if (ClockTables.isNeededBy(query)) {
            if (!queries.containsKey(ClockTables.LATEST)) {
                // Only the live version uses the time, so no ticks have been drawn.
                throw new ViewFails(view, false);
            }
            String clock = view.equals(ClockTables.LATEST) ? ClockTables.TICKS : ClockTables.LATEST;
            timed = query.rewrite(RehearsalRun.atTimeOf(rowsOf(clock)));
        }
        steps.accept(1);
        try {
            return result.apply(new PlainEvaluation(timed, catalog, inputs));
        } catch (SqlException failure) {
            Interrupts.check();
            boolean isTooLarge = failure.state() == SqlState.OUT_OF_MEMORY;
            steps.accept(isTooLarge ? STEPS_FOR_TOO_MANY_ROWS : 0);
            throw new ViewFails(view, isTooLarge);
        }
    }
}
