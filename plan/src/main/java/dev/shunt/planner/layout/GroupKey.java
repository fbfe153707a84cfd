package dev.shunt.planner.layout;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Periods;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Type;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** The order of a group's keys, and how many of them choose the shard. */
public record GroupKey(List<Term> terms, int partitionWidth) {
    /** Integers, which are mostly ids, then other values, then periods. */
    static final Comparator<Term> USUAL_ORDER = Comparator.comparingInt(
            term -> Periods.isPeriod(term) ? 2 : term.type().kind().integral() ? 0 : 1);

    private static final int GREATEST_PRECISION = 1000;

    /**
     * Spreads the groups by what they are about and orders them by period. One thing has few periods, so shards stay
     * even, and a join to that thing, or a roll-up to longer periods, finds its rows on one shard.
     */
    static GroupKey choose(List<Term> keys) {
        int things = (int) keys.stream().filter(key -> !Periods.isPeriod(key)).count();
        return new GroupKey(keys.stream().sorted(USUAL_ORDER).toList(), things == 0 ? keys.size() : things);
    }

    /**
     * A percentile keeps all its group's values. A text is mostly one of a few categories, so the days of each would put them all on a few
     * shards. Empty unless the things are such, and there is a period to spread them further.
     */
    static Optional<GroupKey> ofPercentiles(Atom.Group group) {
        GroupKey usual = choose(group.keys());
        return usual.partitionWidth < usual.terms.size()
                        && usual.terms.subList(0, usual.partitionWidth).stream()
                                .noneMatch(key -> key.type().kind().integral())
                ? Optional.of(new GroupKey(usual.terms, usual.terms.size()))
                : Optional.empty();
    }

    /**
     * Groups by a window's partition and by one of its results, as sessions are, lie on the shard of that partition. Their rows then cross no
     * network, and a join to the sessions' owner, or to a sum of them by owner, needs no copies. The window has that skew already.
     */
    static Optional<GroupKey> ofSessions(Atom.Group group) {
        return Terms.leaves(group.keys()).stream()
                .flatMap(leaf -> ownersOf(leaf).stream())
                .map(owners -> owners.stream()
                        .map(owner -> asKeyOf(group, owner))
                        .distinct()
                        .toList())
                .filter(owners -> !owners.isEmpty() && group.keys().containsAll(owners))
                .findFirst()
                .map(owners -> new GroupKey(
                        Stream.concat(owners.stream(), choose(group.keys()).terms.stream())
                                .distinct()
                                .toList(),
                        owners.size()));
    }

    /** For a window's result or a rank, the partition of the lowest window beneath it that it keeps, as terms beside the leaf. */
    private static Optional<List<Term>> ownersOf(Term.Leaf leaf) {
        if (!(leaf.instance().atom() instanceof Atom.Ranked ranked) || !leaf.isComputedByARanking()) {
            return Optional.empty();
        }
        return Optional.of(
                spreadOf(ranked).stream().map(leaf.instance()::passedOn).toList());
    }

    private static List<Term> spreadOf(Atom.Ranked ranked) {
        return ranked.rankedInput()
                .map(lower -> spreadOf(lower).stream()
                        .map(Instance.of(lower)::passedOn)
                        .toList())
                .filter(ranked.partition()::containsAll)
                .orElse(ranked.partition());
    }

    /** A join may have given the key the name of an equal column. */
    private static Term asKeyOf(Atom.Group group, Term owner) {
        return owner instanceof Term.Leaf leaf
                ? group.input().classOf(leaf).stream()
                        .filter(group.keys()::contains)
                        .findFirst()
                        .orElse(leaf)
                : owner;
    }

    /** The type of the key's column. Its scale shows that rounding to it loses nothing. */
    public static Type storedType(Term key) {
        OptionalInt scale = TermLogic.scale(key);
        return key.type().kind() == Type.Kind.NUMERIC
                        && scale.isPresent()
                        && key.type().precision() == Type.UNCONSTRAINED
                ? new Type(Type.Kind.NUMERIC, GREATEST_PRECISION, scale.getAsInt())
                : key.type();
    }

    /** The key's value, from a column that holds it without trailing zeros. */
    public static Term restore(Term key, Term stored) {
        OptionalInt scale = TermLogic.scale(key);
        return key.type().kind() == Type.Kind.NUMERIC && scale.isPresent()
                ? Terms.call(Function.ROUND, Type.NUMERIC, stored, Terms.literal((long) scale.getAsInt(), Type.INT))
                : stored;
    }
}
