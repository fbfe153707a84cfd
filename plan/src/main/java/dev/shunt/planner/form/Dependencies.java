package dev.shunt.planner.form;

import dev.shunt.expression.Function;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** What rows have in common if they agree on some terms, going by keys and equalities. */
public final class Dependencies {
    /** A join's key holds those of its sides, and so can double at each step of a chain. */
    static final int LONGEST_KEY = 32;

    private final Rows rows;
    private final Set<Term> given;
    /** Terms known up to SQL equality, which is enough to find a row by its key. */
    private final Set<Term> equal;

    private final Set<Instance> fixedInstances = new HashSet<>();

    private Dependencies(Rows rows, List<? extends Term> terms) {
        this.rows = rows;
        this.given = Set.copyOf(terms);
        this.equal = new HashSet<>(terms);
    }

    public static Dependencies of(Rows rows, List<? extends Term> terms) {
        var dependencies = new Dependencies(rows, terms);
        dependencies.close();
        return dependencies;
    }

    /** What rows have in common if they come from the same row of one instance, which need not have a key. */
    public static Dependencies ofRowOf(Rows rows, Instance instance) {
        return ofRowsOf(rows, Set.of(instance));
    }

    static Dependencies ofRowsOf(Rows rows, Set<Instance> instances) {
        var dependencies = new Dependencies(rows, List.of());
        dependencies.fixedInstances.addAll(instances);
        dependencies.close();
        return dependencies;
    }

    /** Whether a row of each of some instances leaves one row of each of the others, in a join of just these. */
    public static boolean findsOneRow(Rows rows, Set<Instance> given, Set<Instance> others) {
        Predicate<Instance> isJoined = instance -> given.contains(instance) || others.contains(instance);
        List<Term> conditions = rows.conditions().stream()
                .filter(condition -> Terms.leaves(condition).stream()
                        .allMatch(leaf -> rows.classOf(leaf).stream()
                                .map(Term.Leaf::instance)
                                .anyMatch(isJoined)))
                .toList();
        var dependencies = new Dependencies(rows, List.of());
        dependencies.fixedInstances.addAll(given);
        dependencies.close(others, conditions);
        return others.stream().allMatch(instance -> instance.isAttachment() || dependencies.fixes(instance));
    }

    /** Whether no two of the rows agree on the terms, given the values that their own conditions fix. */
    public static boolean isUnique(Rows rows, List<Term> terms) {
        var bound = new ArrayList<>(terms);
        for (Term conjunct : rows.conditions()) {
            if (conjunct instanceof Term.Call call
                    && call.function() == Function.EQUAL
                    && call.arguments().stream().anyMatch(Term.Literal.class::isInstance)) {
                bound.addAll(call.arguments());
            }
        }
        return of(rows, bound).fixesRow();
    }

    /** Terms that no two of the rows share, if any are known. */
    public static Optional<List<Term>> keyOf(Rows rows) {
        if (rows.key == null) {
            rows.key = findKey(rows);
        }
        return rows.key;
    }

    private static Optional<List<Term>> findKey(Rows rows) {
        var key = new ArrayList<Term>();
        for (Instance instance : rows.instances()) {
            instance.key()
                    .ifPresent(leaves ->
                            leaves.forEach(leaf -> key.add(rows.classOf(leaf).getFirst())));
        }
        return key.size() <= LONGEST_KEY && of(rows, key).fixesRow()
                ? Optional.of(minimal(rows, key))
                : Optional.empty();
    }

    /** The terms, in their order, without those that the rest determine. */
    public static List<Term> minimal(Rows rows, List<Term> terms) {
        var kept = new ArrayList<>(terms.stream().distinct().toList());
        for (Term candidate : Terms.sorted(terms)) {
            List<Term> others =
                    kept.stream().filter(term -> !term.equals(candidate)).toList();
            Dependencies without = of(rows, others);
            if (terms.stream().allMatch(term -> others.contains(term) || without.determines(term))) {
                kept.remove(candidate);
            }
        }
        return List.copyOf(kept);
    }

    /** Whether no two rows agree on the terms. */
    public boolean fixesRow() {
        return rows.instances().stream().allMatch(this::fixes);
    }

    public boolean fixes(Instance instance) {
        if (instance.atom() instanceof Atom.Attachment attachment) {
            return fixedInstances.contains(instance)
                    || (!attachment.multiplies() && instance.anchors().stream().allMatch(this::fixes));
        }
        return fixedInstances.contains(instance);
    }

    /** Whether the term itself is known to be the same, to the last digit, without looking inside it. */
    boolean fixes(Term term) {
        if (term instanceof Term.Leaf leaf) {
            for (Term.Leaf member : rows.classOf(leaf)) {
                if (fixes(member.instance()) || (equal.contains(member) && TermLogic.equalMeansSame(member))) {
                    return true;
                }
            }
            return false;
        }
        return given.contains(term) && TermLogic.equalMeansSame(term);
    }

    public boolean determines(Term term) {
        return term instanceof Term.Leaf
                ? fixes(term)
                : Derivation.derive(term, part -> fixes(part) ? Optional.of(part) : Optional.empty())
                        .isPresent();
    }

    private void close() {
        close(rows.instances(), rows.conditions());
    }

    private void close(Collection<Instance> instances, List<Term> conditions) {
        int before = -1;
        while (before != equal.size() + fixedInstances.size()) {
            before = equal.size() + fixedInstances.size();
            for (Instance instance : instances) {
                if (!fixedInstances.contains(instance) && (knowsAll(instance.key()) || knowsAll(instance.place()))) {
                    fixedInstances.add(instance);
                }
            }
            conditions.forEach(this::followEquality);
        }
    }

    private boolean knowsAll(Optional<List<Term.Leaf>> key) {
        for (Term.Leaf leaf : key.orElse(List.of())) {
            if (!knowsValue(leaf)) {
                return false;
            }
        }
        return key.isPresent();
    }

    /** An equality with a constant is not followed, so that a change of filter does not change what is a key. */
    private void followEquality(Term condition) {
        if (condition instanceof Term.Call call
                && (call.function() == Function.EQUAL || call.function() == Function.NOT_DISTINCT)
                && call.arguments().stream().noneMatch(Term.Literal.class::isInstance)
                && call.arguments().stream().anyMatch(this::knowsValue)) {
            equal.addAll(call.arguments());
        }
    }

    private boolean knowsValue(Term term) {
        return equal.contains(term) || determines(term);
    }
}
