package dev.shunt.planner.normalize;

import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Canonical;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.TermLogic;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The normal form of UNION ALL: flat, unordered, and with the branches that split one input by a predicate put back
 * together. While a branch is worked on, its last column is the number of copies of each row.
 */
final class Unions {
    /** A filter that has gathered many branches takes long to compare with each further one. */
    private static final int LARGEST_FILTER_TO_MERGE = 200;

    private Unions() {}

    static NormalRelation of(List<NormalRelation> blocks, List<Type> types) {
        var branches = new LinkedHashMap<List<Term>, List<NormalRelation>>();
        blocks.forEach(block -> addFlattened(counted(block, Terms.ONE), branches));
        return assemble(branches.values().stream().flatMap(List::stream).toList(), types);
    }

    /** Each row, as many times as {@code copies} says. */
    static NormalRelation repeated(NormalRelation block, Term copies) {
        return assemble(List.of(counted(block, copies)), typesOf(block));
    }

    /**
     * A reader that filters a union then depends only on the branches that can pass. The risky columns stay above the
     * union, where a check can see them fail.
     */
    static NormalRelation withFilterInBranches(NormalRelation block, List<Boolean> risky) {
        if (!block.rows().isFiltered() || !(block.rows().soleAtom().orElse(null) instanceof Atom.Union)) {
            return block;
        }
        var lowered = new ArrayList<Term>();
        for (int i = 0; i < risky.size(); i++) {
            Term column = block.columns().get(i);
            lowered.addAll(risky.get(i) ? Terms.leaves(column) : List.of(column));
        }
        NormalRelation union = of(List.of(block.with(lowered)), typesOf(block.with(lowered)));
        var columns = new ArrayList<Term>();
        for (int i = 0; i < risky.size(); i++) {
            Term column = block.columns().get(i);
            columns.add(
                    risky.get(i)
                            ? TermLogic.normalize(Terms.replaceLeaves(
                                    column, leaf -> union.columns().get(lowered.indexOf(leaf))))
                            : union.columns().get(lowered.indexOf(column)));
        }
        return union.with(columns);
    }

    /**
     * The same keys, where one that every branch computes alike from the others is a formula over those. Groups then need not store it.
     *
     * <p>Safety: each is the same value as before. Whether the others determine it is for the groups to find out.
     */
    static List<Term> withFormulasLifted(List<Term> keys) {
        return keys.stream().map(key -> overOthers(key, keys).orElse(key)).toList();
    }

    private static Optional<Term> overOthers(Term key, List<Term> keys) {
        if (!(key instanceof Term.Leaf leaf
                && leaf.attribute() instanceof Attribute.Choice choice
                && !choice.terms().isEmpty()
                && choice.terms().getFirst() instanceof Term.Call first)) {
            return Optional.empty();
        }
        var arguments = new ArrayList<Term>();
        for (int i = 0; i < first.arguments().size(); i++) {
            var terms = new ArrayList<Term>();
            for (Term term : choice.terms()) {
                if (!(term instanceof Term.Call call && isAlike(call, first))) {
                    return Optional.empty();
                }
                terms.add(call.argument(i));
            }
            Term argument = columnOf(leaf.instance(), terms, first.argument(i).type());
            Optional<Term> lifted = argument instanceof Term.Literal
                    ? Optional.of(argument)
                    : overOthers(argument, keys)
                            .or(() -> keys.stream().filter(argument::equals).findFirst());
            if (lifted.isEmpty()) {
                return Optional.empty();
            }
            arguments.add(lifted.get());
        }
        return Optional.of(Terms.call(first.function(), first.type(), arguments));
    }

    private static boolean isAlike(Term.Call one, Term.Call other) {
        return one.function() == other.function()
                && one.type().equals(other.type())
                && kindsOf(one).equals(kindsOf(other));
    }

    private static List<Type.Kind> kindsOf(Term.Call call) {
        return call.arguments().stream().map(argument -> argument.type().kind()).toList();
    }

    /** A constant that every branch carries, such as the time of a build, stays out of all state below. */
    private static Term columnOf(Instance union, List<Term> terms, Type type) {
        boolean isConstant = terms.stream().distinct().count() == 1 && terms.getFirst() instanceof Term.Literal;
        return isConstant ? terms.getFirst() : union.leaf(new Attribute.Choice(List.copyOf(terms), type));
    }

    private static List<Type> typesOf(NormalRelation block) {
        return block.columns().stream().map(Term::type).toList();
    }

    private static NormalRelation counted(NormalRelation block, Term copies) {
        return block.with(Lists.concatenate(block.columns(), List.of(copies))).trimmed();
    }

    private static void addFlattened(NormalRelation block, Map<List<Term>, List<NormalRelation>> branches) {
        if (!(block.rows().soleAtom().orElse(null) instanceof Atom.Union union)) {
            add(block, branches);
            return;
        }
        for (int i = 0; i < union.branches().size(); i++) {
            int branch = i;
            List<Term> columns = block.columns().subList(0, block.columns().size() - 1).stream()
                    .map(column -> inBranch(branch, column))
                    .toList();
            Atom.Union.Branch inner = union.branches().get(branch);
            NormalRelation unfiltered =
                    new NormalRelation(inner.rows(), Lists.concatenate(columns, List.of(inner.copies())));
            add(
                    unfiltered
                            .where(inBranch(branch, Terms.and(block.rows().conjuncts())))
                            .trimmed(),
                    branches);
        }
    }

    private static Term inBranch(int branch, Term term) {
        return TermLogic.normalize(Terms.replaceLeaves(
                term, leaf -> ((Attribute.Choice) leaf.attribute()).terms().get(branch)));
    }

    /** The branches are filed by their columns, as only those with the same can be merged. */
    private static void add(NormalRelation block, Map<List<Term>, List<NormalRelation>> branches) {
        if (block.rows().conditions().contains(Terms.FALSE)) {
            return;
        }
        List<NormalRelation> alike = branches.computeIfAbsent(block.columns(), _ -> new ArrayList<>());
        for (int i = 0; i < alike.size() && block.rows().isFiltered(); i++) {
            Optional<NormalRelation> merged = merge(alike.get(i), block);
            if (merged.isPresent()) {
                alike.remove(i);
                add(merged.get(), branches);
                return;
            }
        }
        alike.add(block);
    }

    /** Two branches that differ only in filters which no row passes both of are one branch with either filter. */
    private static Optional<NormalRelation> merge(NormalRelation first, NormalRelation second) {
        if (!first.rows().instances().equals(second.rows().instances())
                || !first.rows().classes().equals(second.rows().classes())) {
            return Optional.empty();
        }
        Term one = Terms.and(first.rows().conditions());
        Term other = Terms.and(second.rows().conditions());
        if (one.size() + other.size() > LARGEST_FILTER_TO_MERGE || !TermLogic.disjoint(one, other)) {
            return Optional.empty();
        }
        Term either = Terms.test(Function.OR, one, other);
        var conjuncts = new ArrayList<Term>();
        first.rows().conditions().stream()
                .filter(part -> TermLogic.implies(other, part))
                .forEach(conjuncts::add);
        second.rows().conditions().stream()
                .filter(part -> TermLogic.implies(one, part))
                .forEach(conjuncts::add);
        if (!TermLogic.implies(Terms.and(conjuncts), either)) {
            conjuncts.addAll(TermLogic.conjuncts(either));
        }
        first.rows().classes().forEach(members -> conjuncts.addAll(Terms.allEqual(members)));
        var canonical = new Canonical(first.rows().instances(), conjuncts);
        return Optional.of(new NormalRelation(canonical.rows(), canonical.restate(first.columns())));
    }

    /** The canonical order of blocks with this many columns. */
    static Comparator<NormalRelation> order(int width) {
        Comparator<NormalRelation> order =
                Comparator.comparing(block -> block.rows().id());
        for (int i = 0; i < width; i++) {
            int column = i;
            order = order.thenComparing(block -> block.columns().get(column), Identity.Bearer.ORDER);
        }
        return order;
    }

    private static NormalRelation assemble(List<NormalRelation> unordered, List<Type> types) {
        if (unordered.size() == 1 && unordered.getFirst().columns().getLast().equals(Terms.ONE)) {
            return unordered.getFirst().with(unordered.getFirst().columns().subList(0, types.size()));
        }
        List<NormalRelation> branches =
                unordered.stream().sorted(order(types.size())).toList();
        var union = Atom.Union.of(branches.stream()
                .map(branch ->
                        new Atom.Union.Branch(branch.rows(), branch.columns().getLast()))
                .toList());
        var columns = new ArrayList<Term>();
        for (Type type : types) {
            List<Term> terms = branches.stream()
                    .map(branch -> branch.columns().get(columns.size()))
                    .toList();
            columns.add(columnOf(Instance.of(union), terms, type));
        }
        return new NormalRelation(Rows.of(union), columns);
    }
}
