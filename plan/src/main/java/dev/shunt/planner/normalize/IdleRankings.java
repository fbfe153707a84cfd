package dev.shunt.planner.normalize;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute.Passed;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Substitution;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Takes out the rankings and windows whose own column nothing reads. So a view can gain a window column, and the readers
 * that ignore it keep their state.
 *
 * <p>Safety: a ranking gives each row of its input once, with one more column. Without that column it is its input. A
 * test of the rank reads the column, so a top-N always stays.
 */
public final class IdleRankings {
    private final Predicate<Identity> isStored;

    /** A ranking is moved off an idle one beneath it only if it is stored so, as that would otherwise be one more store. */
    IdleRankings(Predicate<Identity> isStored) {
        this.isStored = isStored;
    }

    /** Which rows there are, whatever is ranked or looked up for them. */
    public static Rows beneath(Rows rows) {
        NormalRelation bare = new NormalRelation(rows.supplying(List.of()), List.of());
        return new IdleRankings(_ -> false).removedFrom(bare).rows().supplying(List.of());
    }

    /** The same rows and columns. */
    NormalRelation removedFrom(NormalRelation relation) {
        for (Instance instance : relation.rows().instances()) {
            if (instance.atom() instanceof Atom.Ranked ranked) {
                List<Term.Leaf> read = readOf(instance, relation);
                Optional<NormalRelation> plainer = read.stream().allMatch(leaf -> leaf.attribute() instanceof Passed)
                        ? Optional.of(new NormalRelation(
                                ranked.input(),
                                read.stream().map(IdleRankings::passed).toList()))
                        : overPlainerInput(ranked, read);
                if (plainer.isPresent() && plainer.get().columns().stream().allMatch(Term.Leaf.class::isInstance)) {
                    return removedFrom(
                            replace(relation, instance, read, plainer.get().trimmed()));
                }
            }
        }
        return relation;
    }

    private static List<Term.Leaf> readOf(Instance instance, NormalRelation relation) {
        var leaves = new LinkedHashSet<>(Terms.leaves(
                Lists.concatenate(relation.columns(), relation.rows().conjuncts())));
        relation.rows().instances().forEach(other -> leaves.addAll(other.anchors()));
        return leaves.stream().filter(leaf -> leaf.instance().equals(instance)).toList();
    }

    private static Term passed(Term.Leaf leaf) {
        return ((Passed) leaf.attribute()).term();
    }

    /** The same ranking, with a column for each of the leaves that are read. */
    private Optional<NormalRelation> overPlainerInput(Atom.Ranked ranked, List<Term.Leaf> read) {
        if (ranked.window().isPresent()
                || ranked.input().instances().stream().noneMatch(each -> each.atom() instanceof Atom.Ranked)) {
            return Optional.empty();
        }
        var used = new ArrayList<>(ranked.partition());
        ranked.order().forEach(key -> used.add(key.value()));
        read.stream().filter(leaf -> leaf.attribute() instanceof Passed).forEach(leaf -> used.add(passed(leaf)));
        NormalRelation input = removedFrom(new NormalRelation(ranked.input(), used));
        UnaryOperator<Term> restated = term -> input.columns().get(used.indexOf(term));
        List<Term> partition = ranked.partition().stream().map(restated).toList();
        List<Atom.Ranked.Order> order = ranked.order().stream()
                .map(key -> new Atom.Ranked.Order(restated.apply(key.value()), key.descending(), key.nullsFirst()))
                .toList();
        // Releases up to 0.5 stored every partition in canonical order.
        Optional<Atom.Ranked> stored = Stream.of(partition, Terms.sorted(partition))
                .map(parts -> Atom.Ranked.of(input.rows(), ranked.kind(), parts, order))
                .filter(other -> !other.id().equals(ranked.id()) && isStored.test(other.id()))
                .findFirst();
        if (stored.isEmpty()) {
            return Optional.empty();
        }
        Atom.Ranked moved = stored.get();
        return Optional.of(new NormalRelation(
                Rows.of(moved),
                read.stream()
                        .<Term>map(leaf -> Instance.of(moved)
                                .leaf(
                                        leaf.attribute() instanceof Passed
                                                ? new Passed(restated.apply(passed(leaf)))
                                                : leaf.attribute()))
                        .toList()));
    }

    /** {@code other} has a column, which is a leaf, for each of those that are read. */
    private static NormalRelation replace(
            NormalRelation relation, Instance instance, List<Term.Leaf> read, NormalRelation other) {
        List<Instance> rest = relation.rows().instances().stream()
                .filter(each -> !each.equals(instance))
                .toList();
        Substitution apart = Substitution.separating(other.rows().instances(), rest);
        var leaves = new HashMap<Term.Leaf, Term.Leaf>();
        for (int i = 0; i < read.size(); i++) {
            leaves.put(read.get(i), (Term.Leaf) apart.apply(other.columns().get(i)));
        }
        Substitution exchange = Substitution.exchanging(leaves);
        var canonical = new Canonical(
                Stream.concat(
                                rest.stream().map(exchange::apply),
                                other.rows().instances().stream().map(apart::apply))
                        .distinct()
                        .toList(),
                Lists.concatenate(
                        exchange.apply(relation.rows().conjuncts()),
                        apart.apply(other.rows().conjuncts())));
        return new NormalRelation(canonical.rows(), canonical.restate(exchange.apply(relation.columns())));
    }
}
