package dev.shunt.algebra.rewrite;

import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.SetOperator;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Makes the copies of a subquery agree where SQL leaves a choice.
 *
 * <p>The binder repeats a relation for each grouping set, and for the outer values of a correlated subquery. Each copy is
 * planned and run by itself, so two copies of {@code ORDER BY day LIMIT 5} could keep different rows of the last day. This
 * ends the order of every copy with the columns that any copy is asked for. Rows that still tie cannot be told apart.
 *
 * <p>Operators are taken for copies if they look alike, read a common table and lie on two sides of a join or a set operation.
 * Where they are none, their sorts only take more time and memory.
 */
public final class BreakTies {
    /** An operator that leaves a choice, without those of its inputs in which copies can differ. */
    private record Shape(Relation operator) {}

    private record Reader(Shape shape, String table) {}

    /** What a relation holds. */
    private record Within(Set<String> tables, Set<Reader> readers) {}

    /** For each operator that has copies, the columns of its result that some copy must give. */
    private final Map<Shape, BitSet> used = new HashMap<>();

    private BreakTies() {}

    public static Relation apply(Relation query) {
        var ties = new BreakTies();
        ties.findCopies(query);
        if (ties.used.isEmpty()) {
            return query;
        }
        // A column that breaks one operator's ties is thereby asked of the operators below.
        int before;
        do {
            before = ties.usedCount();
            PruneColumns.apply(query, ties::demand);
        } while (ties.usedCount() > before);
        return ties.rewrite(query);
    }

    private Within findCopies(Relation relation) {
        var all = new Within(new HashSet<>(), new HashSet<>());
        if (relation instanceof Relation.Scan scan) {
            all.tables.add(scan.name());
        }
        for (Relation input : relation.inputs()) {
            Within side = findCopies(input);
            all.tables.addAll(side.tables);
            for (Reader reader : side.readers) {
                if (!all.readers.add(reader)) {
                    used.put(reader.shape, new BitSet());
                }
            }
        }
        shapeOf(relation).ifPresent(shape -> all.tables.forEach(table -> all.readers.add(new Reader(shape, table))));
        return all;
    }

    /** Empty unless the result depends on the order in which the input comes. */
    private static Optional<Shape> shapeOf(Relation relation) {
        boolean chooses = switch (relation) {
            case Relation.Sort sort when !sort.order().isEmpty() -> !isSorted(sort.input());
            case Relation.Sort sort ->
                !sort.isFence() && (sort.limit().isPresent() || sort.offset() > 0) && !isSorted(sort.input());
            case Relation.Rank rank -> rank.kind() == RankKind.ROW_NUMBER && !isSorted(rank.input());
            case Relation.Window window ->
                window.calls().stream().anyMatch(WindowCall::dependsOnTies) && !isSorted(window.input());
            // Of 1.0 and 1.00, it shows the first.
            case Relation.SetOperation set ->
                !(set.operator() == SetOperator.UNION && set.all())
                        && !Expressions.identity(set.types()).stream().allMatch(Facts::equalMeansSame);
            case Relation.Scan _,
                    Relation.Values _,
                    Relation.Filter _,
                    Relation.Project _,
                    Relation.Join _,
                    Relation.Aggregate _,
                    Relation.Expand _ -> false;
        };
        if (!chooses) {
            return Optional.empty();
        }
        // No condition can sink below a LIMIT, so its copies are equal all the way down.
        if (relation instanceof Relation.Sort sort && (sort.limit().isPresent() || sort.offset() > 0)) {
            return Optional.of(new Shape(sort));
        }
        List<Relation> scans = relation.inputs().stream()
                .<Relation>map(input -> new Relation.Scan("", input.types()))
                .toList();
        return Optional.of(new Shape(relation.with(scans, same -> same)));
    }

    /** Whether its rows come in the order of a sort below. That order then decides, and its ties are broken there. */
    private static boolean isSorted(Relation relation) {
        return switch (relation) {
            case Relation.Sort sort -> !sort.order().isEmpty() || isSorted(sort.input());
            case Relation.Filter _, Relation.Project _, Relation.Expand _ ->
                isSorted(relation.inputs().getFirst());
            case Relation _ -> false;
        };
    }

    private BitSet demand(Relation relation, BitSet wanted) {
        BitSet ofAllCopies = shapeOf(relation).map(used::get).orElseGet(BitSet::new);
        ofAllCopies.or(wanted);
        return (BitSet) ofAllCopies.clone();
    }

    private int usedCount() {
        return used.values().stream().mapToInt(BitSet::cardinality).sum();
    }

    private Relation rewrite(Relation relation) {
        Relation rewritten =
                relation.with(relation.inputs().stream().map(this::rewrite).toList(), same -> same);
        return shapeOf(relation)
                .map(used::get)
                .map(columns -> withoutChoice(rewritten, columns))
                .orElse(rewritten);
    }

    private static Relation withoutChoice(Relation relation, BitSet used) {
        Relation input = relation.inputs().getFirst();
        return switch (relation) {
            case Relation.Sort sort ->
                new Relation.Sort(input, completed(sort.order(), input, used), sort.offset(), sort.limit());
            case Relation.Rank rank ->
                new Relation.Rank(input, rank.kind(), rank.partition(), completed(rank.order(), input, used));
            // More keys would change which rows are peers. A window's own sort keeps the sequence of those.
            case Relation.Window window ->
                window.with(List.of(sorted(input, withArguments(window, used))), same -> same);
            case Relation.SetOperation set
            when set.operator() == SetOperator.UNION ->
                distinct(new Relation.SetOperation(SetOperator.UNION, true, input, set.right()));
            case Relation.SetOperation set ->
                set.with(List.of(set.all() ? sorted(input, used) : distinct(input), set.right()), same -> same);
            case Relation _ -> throw new IllegalArgumentException("It leaves no choice: " + relation);
        };
    }

    private static BitSet withArguments(Relation.Window window, BitSet used) {
        int width = window.input().types().size();
        var columns = (BitSet) used.clone();
        used.stream()
                .filter(column -> column >= width)
                .forEach(column -> columns.or(
                        Expressions.columns(window.calls().get(column - width).argument())));
        return columns;
    }

    /** The form in which a group shows its key does not depend on the order of its rows. */
    private static Relation distinct(Relation rows) {
        return new Relation.Aggregate(rows, Expressions.identity(rows.types()), List.of());
    }

    private static Relation sorted(Relation rows, BitSet used) {
        return new Relation.Sort(rows, completed(List.of(), rows, used), 0, OptionalLong.empty());
    }

    private static List<SortKey> completed(List<SortKey> order, Relation input, BitSet used) {
        List<Expression> all = Expressions.identity(input.types());
        List<Expression> columns =
                used.get(0, all.size()).stream().mapToObj(all::get).toList();
        var added = new ArrayList<>(columns);
        added.removeAll(SortKey.values(order));
        columns.stream()
                .filter(column -> !Facts.equalMeansSame(column))
                .map(Expressions::appearance)
                .forEach(added::add);
        return Lists.concatenate(
                order,
                added.stream().map(value -> new SortKey(value, false, false)).toList());
    }
}
