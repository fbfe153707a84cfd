package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom.Ranked;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The first rows of a ranking that has few partitions, found among the first rows of many buckets of them. Otherwise
 * {@code ORDER BY amount LIMIT 10} would bring every fact to one shard.
 *
 * <p>Safety: a row ranks no lower in its bucket than among all. So every row within the bound reaches the second stage, and
 * with it all that come before it. Its rank there is right, and that of any other row is beyond the bound.
 *
 * @param rows the same as those asked for, over the second stage
 */
record TwoStageTop(Rows rows, UnaryOperator<Term> restate) {
    /** How many rows a bucket passes on. There is room to raise the usual limits without any work. */
    private static final List<Long> BOUNDS = List.of(100L, 1_000L);

    /** Empty unless the rows are the first of a ranking of a table's rows, whose key has an integer to make buckets of. */
    static Optional<TwoStageTop> of(Rows rows) {
        if (!(rows.soleAtom().orElse(null) instanceof Ranked ranked)
                || ranked.window().isPresent()
                || !rows.classes().isEmpty()) {
            return Optional.empty();
        }
        return Buckets.of(ranked.input())
                .filter(_ -> hasFewPartitions(ranked, rows))
                .flatMap(bucket -> BOUNDS.stream()
                        .filter(bound -> RankBounds.isWithin(
                                bound, rows, rows.instances().getFirst()))
                        .findFirst()
                        .map(bound -> of(rows, ranked, bucket, bound)));
    }

    /** A guess, without sizes. Partitions by an id, or that keep only their first row, are likely to be many. */
    private static boolean hasFewPartitions(Ranked ranked, Rows rows) {
        return ranked.partition().isEmpty()
                || (ranked.partition().stream()
                                .map(term -> term.type().kind())
                                .noneMatch(kind -> kind.integral() || kind == Type.Kind.UUID)
                        && !RankBounds.isWithin(1, rows, rows.instances().getFirst()));
    }

    private static TwoStageTop of(Rows rows, Ranked ranked, Term bucket, long bound) {
        // The partition keeps its sequence, which a later plan reads from this stage.
        var buckets = new ArrayList<>(ranked.partition());
        buckets.add(
                (int) buckets.stream()
                        .takeWhile(term -> Term.ORDER.compare(term, bucket) < 0)
                        .count(),
                bucket);
        Instance first = Instance.of(Ranked.of(ranked.input(), ranked.kind(), buckets, ranked.order()));
        Instance second = Instance.of(Ranked.of(
                Rows.of(first.atom()).where(List.of(RankBounds.ranksWithin(bound, first))),
                ranked.kind(),
                Terms.sorted(ranked.partition().stream().map(first::passedOn).toList()),
                ranked.order().stream()
                        .map(key -> new Ranked.Order(first.passedOn(key.value()), key.descending(), key.nullsFirst()))
                        .toList()));
        UnaryOperator<Term> restate = term -> Terms.replaceLeaves(
                term,
                leaf -> leaf.attribute() instanceof Attribute.Passed passed
                        ? second.passedOn(first.passedOn(passed.term()))
                        : second.leaf(leaf.attribute()));
        return new TwoStageTop(
                Rows.of(second.atom())
                        .where(rows.conditions().stream().map(restate).toList()),
                restate);
    }
}
