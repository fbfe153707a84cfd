package dev.shunt.rehearsal;

import static dev.shunt.rehearsal.ColumnValues.any;

import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.engine.guard.BackgroundGuard;
import dev.shunt.expression.Expression;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Looks for rows on which some views neither fail nor stay empty. It takes out the rows that make a view fail. It then finds the view's
 * {@link Obstacle}, draws one column of that test's {@link Lineage} anew, and keeps the result unless rows now get less far.
 * Last it looks for rows on which the edit makes a difference to the view.
 *
 * <p>It goes by the SQL alone, and never sees the plan's answers. Its limits count steps, so a busy machine finds the same rows.
 */
final class RowSearch {
    /** Evaluations of views and of their parts, for all views together. */
    private static final int MOST_STEPS = 6_000;

    /** An obstacle is given up after so many draws that got no row past it. */
    private static final int PATIENCE = 60;

    private static final int MOST_DIGITS = 5;

    /** Of each row that was found. */
    private static final int MOST_COPIES = 12;

    private final BothVersions versions;
    private final Map<String, Relation> queries;
    private final Random random = new Random(1);
    private final Steps ofTheRehearsal;
    private int steps;

    RowSearch(BothVersions versions, Steps ofTheRehearsal) {
        this.ofTheRehearsal = ofTheRehearsal;
        this.versions = versions;
        queries = versions.queries();
    }

    /** Empty if it has found rows for none of them. */
    Optional<DrawnGraph> rowsFor(List<ViewDefinition> views, RandomRows rows) {
        var tables = new HashMap<String, List<Object[]>>();
        new TreeMap<>(versions.catalog().tables())
                .forEach((name, table) -> tables.put(name, withUniqueKeys(table, rows.likelyRows(table))));
        var graph = new DrawnGraph(versions.catalog(), queries, tables, taken -> {
            steps += taken;
            ofTheRehearsal.take(taken);
        });
        var round = new Round(rows, new ArrayList<>(), new HashSet<>());
        boolean hasFoundAny = false;
        for (ViewDefinition view : views) {
            Optional<DrawnGraph> found = hasStepsLeft() ? reach(view.name(), graph, round) : Optional.empty();
            graph = found.orElse(graph);
            hasFoundAny |= found.isPresent();
        }
        return hasFoundAny ? Optional.of(graph) : Optional.empty();
    }

    /**
     * Few of the rows that were found get through, and they have no NULLs, so most mistakes would not show on them. This adds copies
     * of each under new keys: an exact one, and others that differ in one column that the edit reads. Empty if it reads none.
     */
    Optional<DrawnGraph> withCopies(DrawnGraph found, RandomRows rows) {
        var edited = new TreeMap<String, List<Integer>>();
        versions.lineageOfTheEdit().columns().stream()
                .filter(column -> !ClockTables.has(column.table()))
                .forEach(column -> edited.computeIfAbsent(column.table(), _ -> new ArrayList<>())
                        .add(column.position()));
        DrawnGraph graph = found;
        for (var columns : edited.entrySet()) {
            Catalog.Writable table = versions.catalog().tables().get(columns.getKey());
            graph = graph.with(
                    columns.getKey(), withCopies(table, found.rowsOf(columns.getKey()), columns.getValue(), rows));
        }
        return edited.isEmpty() ? Optional.empty() : Optional.of(graph);
    }

    private List<Object[]> withCopies(
            Catalog.Writable table, List<Object[]> originals, List<Integer> edited, RandomRows rows) {
        List<ColumnDefinition> columns = table.definition().columns();
        List<Integer> key = table.definition().primaryKey();
        List<Integer> varied =
                edited.stream().filter(position -> !key.contains(position)).toList();
        var all = new ArrayList<>(originals);
        int turn = 0;
        for (Object[] original : originals) {
            for (int number = 0; number < Math.min(1 + 4 * varied.size(), MOST_COPIES); number++) {
                Object[] copy = original.clone();
                copy[key.getLast()] =
                        ValueMix.serial(all.size(), columns.get(key.getLast()).type());
                if (number > 0) {
                    int position = varied.get(turn % varied.size());
                    boolean isNull = turn++ / varied.size() % 4 == 0
                            && !columns.get(position).notNull();
                    copy[position] =
                            isNull ? null : rows.valuesOf(table, position).draw(random, false);
                }
                all.add(copy);
            }
        }
        return withUniqueKeys(table, all);
    }

    /** Whether the view has rows, and other ones than before if it is redefined. Otherwise a patch that does nothing would pass. */
    boolean isTelling(String view, DrawnGraph graph) {
        try {
            List<Object[]> rows = graph.rowsOf(view);
            return !rows.isEmpty()
                    && versions.differingVersionOf(view).stream()
                            .noneMatch(old -> RowDifference.between(graph.rowsOf(old), rows)
                                    .isEmpty());
        } catch (DrawnGraph.ViewFails _) {
            return false;
        }
    }

    /**
     * @param won the views that had to be searched for, and whose rows must stay telling
     * @param givenUp the views whose obstacles have held, so that those below them are not tried
     */
    private record Round(RandomRows rows, List<String> won, Set<String> givenUp) {}

    private boolean hasStepsLeft() {
        return steps < MOST_STEPS && ofTheRehearsal.areLeft();
    }

    private boolean losesAny(Round round, DrawnGraph graph) {
        return !round.won.stream().allMatch(view -> isTelling(view, graph));
    }

    private Optional<DrawnGraph> reach(String view, DrawnGraph start, Round round) {
        try {
            DrawnGraph sound = withoutFailures(view, start);
            DrawnGraph graph = versions.differingVersionOf(view)
                    .map(old -> withoutFailures(old, sound))
                    .orElse(sound);
            if (isTelling(view, graph)) {
                return Optional.of(graph);
            }
            Optional<DrawnGraph> found = Obstacle.to(view, queries, graph)
                    .map(obstacle -> overcome(obstacle, view, graph, round))
                    .orElse(Optional.of(graph))
                    .flatMap(filled -> showTheEdit(view, filled, round));
            found.ifPresent(_ -> round.won.add(view));
            return found;
        } catch (DrawnGraph.ViewFails | BackgroundGuard.Overrun _) {
            return Optional.empty();
        }
    }

    private Optional<DrawnGraph> overcome(Obstacle first, String view, DrawnGraph start, Round round) {
        if (round.givenUp.contains(first.view())) {
            return Optional.empty();
        }
        DrawnGraph graph = start;
        Obstacle obstacle = first;
        Lineage lineage = new Lineage(queries).add(obstacle);
        for (int inVain = 0;
                inVain < PATIENCE && hasStepsLeft() && !lineage.columns().isEmpty();
                inVain++) {
            DrawnGraph tried = redraw(graph, lineage, round.rows);
            try {
                Optional<Obstacle> next = Obstacle.to(view, queries, tried);
                int progress = next.isEmpty() ? 1 : Obstacle.BY_PLACE.compare(next.get(), obstacle);
                if (progress < 0
                        || (progress == 0 && next.get().arriving() < obstacle.arriving())
                        || losesAny(round, tried)) {
                    continue;
                }
                if (next.isEmpty()) {
                    return Optional.of(tried);
                }
                graph = tried;
                obstacle = next.get();
                if (progress > 0) {
                    inVain = 0;
                    lineage = new Lineage(queries).add(obstacle);
                }
            } catch (DrawnGraph.ViewFails _) {
                // The draw is dropped like any other that is worse.
            }
        }
        round.givenUp.add(obstacle.view());
        return Optional.empty();
    }

    /**
     * Draws anew in turn what the edit reads, and what the view's own tests do, as it may have too few rows to lose one.
     * Any draw is kept that leaves the view no fewer rows.
     */
    private Optional<DrawnGraph> showTheEdit(String view, DrawnGraph start, Round round) {
        if (isTelling(view, start)) {
            return Optional.of(start);
        }
        DrawnGraph graph = start;
        Lineage edit = versions.lineageOfTheEdit();
        Lineage supply = new Lineage(queries).addTests(view);
        for (int draw = 0; draw < PATIENCE && hasStepsLeft() && !edit.columns().isEmpty(); draw++) {
            boolean wantsMore = draw % 2 == 1 && !supply.columns().isEmpty();
            DrawnGraph tried = redraw(graph, wantsMore ? supply : edit, round.rows);
            try {
                int rows = tried.rowsOf(view).size();
                boolean isTelling = isTelling(view, tried);
                if ((isTelling || rows >= graph.rowsOf(view).size()) && !losesAny(round, tried)) {
                    if (isTelling) {
                        return Optional.of(tried);
                    }
                    graph = tried;
                }
            } catch (DrawnGraph.ViewFails _) {
                // The draw is dropped like any other that is worse.
            }
        }
        return Optional.empty();
    }

    /** Draws one column anew, in all rows or in about half of them. */
    private DrawnGraph redraw(DrawnGraph graph, Lineage lineage, RandomRows rows) {
        Lineage.NamedColumn column = any(lineage.columns(), random);
        Catalog.Writable table = versions.catalog().tables().get(column.table());
        Supplier<Object> values = anyWayToDraw(table, column.position(), lineage.constants(), rows);
        boolean isForAll = random.nextBoolean();
        var redrawn = new ArrayList<Object[]>();
        for (Object[] old : graph.rowsOf(column.table())) {
            Object[] row = old.clone();
            if (isForAll || random.nextBoolean()) {
                row[column.position()] = values.get();
            }
            redrawn.add(row);
        }
        // A row whose key is drawn anew stays beside the new one, as other rows may refer to it.
        if (table.definition().primaryKey().contains(column.position())) {
            redrawn = new ArrayList<>(Lists.concatenate(
                    graph.rowsOf(column.table()), redrawn.subList(0, Math.min(redrawn.size(), ColumnValues.COMMON))));
        }
        return graph.with(column.table(), withUniqueKeys(table, redrawn));
    }

    private Supplier<Object> anyWayToDraw(
            Catalog.Writable table, int position, List<Expression.Constant> constants, RandomRows rows) {
        ColumnDefinition column = table.definition().columns().get(position);
        Type type = column.type();
        boolean isNullable =
                !column.notNull() && !table.definition().primaryKey().contains(position);
        int few = 1 + random.nextInt(3);
        int many = Math.powExact(10, 1 + random.nextInt(MOST_DIGITS));
        var ways = new ArrayList<Supplier<Object>>();
        ways.add(() -> rows.valuesOf(table, position).draw(random, isNullable));
        ways.add(() -> ValueMix.numbered(random.nextInt(few), type));
        ways.add(() -> ValueMix.numbered(random.nextInt(3 * ColumnValues.COMMON), type));
        ways.add(() -> ValueMix.serial(random.nextInt(many), type));
        List<Object> near = constants.stream()
                .flatMap(constant -> ValueMix.around(constant, type).stream())
                .toList();
        if (!near.isEmpty()) {
            Object one = any(near, random);
            ways.add(() -> one);
            ways.add(() -> any(near, random));
        }
        return any(ways, random);
    }

    private static List<Object[]> withUniqueKeys(Catalog.Writable table, List<Object[]> rows) {
        var byKey = new LinkedHashMap<ByteBuffer, Object[]>();
        for (Object[] row : rows) {
            Object[] key = table.definition().primaryKey().stream()
                    .map(position -> row[position])
                    .toArray();
            byKey.putIfAbsent(ByteBuffer.wrap(KeyCodec.encode(key)), row);
        }
        return List.copyOf(byKey.values());
    }

    /** @throws DrawnGraph.ViewFails if no table's rows are to blame, or there are too many */
    private DrawnGraph withoutFailures(String view, DrawnGraph graph) {
        try {
            graph.rowsOf(view);
            return graph;
        } catch (DrawnGraph.ViewFails failure) {
            if (failure.isTooLarge) {
                throw failure;
            }
            for (String table : graph.tablesOf(failure.view)) {
                if (!ClockTables.has(table) && hasStepsLeft() && !fails(failure.view, graph.with(table, List.of()))) {
                    List<Object[]> harmless = harmless(failure.view, graph, table, List.of(), graph.rowsOf(table));
                    return withoutFailures(view, graph.with(table, harmless));
                }
            }
            throw failure;
        }
    }

    /** The kept rows of a table, and as many of the others as do not make the view fail beside them. */
    private List<Object[]> harmless(
            String view, DrawnGraph graph, String table, List<Object[]> kept, List<Object[]> others) {
        List<Object[]> all = Lists.concatenate(kept, others);
        if (!fails(view, graph.with(table, all))) {
            return all;
        }
        if (others.size() == 1) {
            return kept;
        }
        int half = others.size() / 2;
        List<Object[]> withFirstHalf = harmless(view, graph, table, kept, others.subList(0, half));
        return harmless(view, graph, table, withFirstHalf, others.subList(half, others.size()));
    }

    private static boolean fails(String view, DrawnGraph graph) {
        try {
            graph.rowsOf(view);
            return false;
        } catch (DrawnGraph.ViewFails _) {
            return true;
        }
    }
}
