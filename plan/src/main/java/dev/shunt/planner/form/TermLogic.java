package dev.shunt.planner.form;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Facts;
import dev.shunt.expression.logic.Normalizer;
import dev.shunt.expression.logic.Prover;
import dev.shunt.planner.form.Term.Leaf;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;

/** Puts questions about terms to {@code expression.logic}, which knows only numbered columns. */
public final class TermLogic {
    /** Trying each conjunct against more than this many on the same leaves takes long, and seldom finds anything. */
    private static final int MOST_PREMISES = 12;

    /** By the identity of a conclusion and its premises. */
    private static final ScopedValue<Map<Identity, Boolean>> IMPLICATIONS = ScopedValue.newInstance();

    /** By the two filters. */
    private static final ScopedValue<Map<List<Expression>, Boolean>> DISJOINT = ScopedValue.newInstance();

    private final List<Leaf> leaves;

    private TermLogic(Term... terms) {
        PlanningLimit.step();
        leaves = Terms.leaves(List.of(terms)).stream().sorted(Term.ORDER).toList();
    }

    private Expression numbered(Term term) {
        return Terms.toExpression(term, leaf -> new Expression.Column(leaves.indexOf(leaf), leaf.type()));
    }

    private boolean isNeverNull(int column) {
        return leaves.get(column).neverNull();
    }

    public static Term normalize(Term term) {
        if (!(term instanceof Term.Call)) {
            return term;
        }
        var logic = new TermLogic(term);
        return Terms.from(Normalizer.normalize(logic.numbered(term)), logic.leaves);
    }

    public static boolean neverNull(Term term) {
        if (term instanceof Leaf leaf) {
            return leaf.neverNull();
        }
        if (term instanceof Term.Call call && call.neverNull instanceof Boolean known) {
            return known;
        }
        var logic = new TermLogic(term);
        boolean found = Facts.neverNull(logic.numbered(term), logic::isNeverNull);
        if (term instanceof Term.Call call) {
            call.neverNull = found;
        }
        return found;
    }

    /** The number of decimals, if every value has the same. */
    public static OptionalInt scale(Term term) {
        if (term instanceof Leaf leaf) {
            return leaf.scale();
        }
        if (term instanceof Term.Call call && call.scale instanceof OptionalInt known) {
            return known;
        }
        var logic = new TermLogic(term);
        OptionalInt found = Facts.scale(
                logic.numbered(term), column -> logic.leaves.get(column).scale());
        if (term instanceof Term.Call call) {
            call.scale = found;
        }
        return found;
    }

    /** False where equal values can be told apart: 1.0 and 1.00, 0 and -0, 1 day and 24 hours. */
    public static boolean equalMeansSame(Term term) {
        Type.Kind kind = term.type().kind();
        return kind == Type.Kind.NUMERIC
                ? scale(term).isPresent()
                : !term.type().hasInexactEquality();
    }

    /** Whether every row that passes the first filter passes the second. */
    public static boolean implies(Term premise, Term conclusion) {
        var logic = new TermLogic(premise, conclusion);
        return Prover.implies(logic.numbered(premise), logic.numbered(conclusion), logic::isNeverNull);
    }

    public static boolean disjoint(Term first, Term second) {
        var logic = new TermLogic(first, second);
        return Prover.disjoint(logic.numbered(first), logic.numbered(second), logic::isNeverNull);
    }

    /** The same for edges' filters. All accumulators of some groups have the same, and each is compared with each live one. */
    public static boolean disjoint(Expression first, Expression second) {
        return DISJOINT.isBound()
                ? DISJOINT.get().computeIfAbsent(List.of(first, second), _ -> Prover.disjoint(first, second))
                : Prover.disjoint(first, second);
    }

    /** The conjuncts of a filter, with what all branches of an OR share taken out of it, as that may be a join key. */
    public static List<Term> conjuncts(Term condition) {
        var conjuncts = new ArrayList<Term>();
        for (Term conjunct : Terms.conjuncts(normalize(condition))) {
            if (conjunct instanceof Term.Call call && call.function() == Function.OR) {
                conjuncts.addAll(factor(call));
            } else {
                conjuncts.add(Terms.isNull(conjunct) ? Terms.FALSE : conjunct);
            }
        }
        return conjuncts;
    }

    private static List<Term> factor(Term.Call disjunction) {
        var shared = new ArrayList<>(Terms.conjuncts(disjunction.argument(0)));
        disjunction.arguments().forEach(branch -> shared.retainAll(Terms.conjuncts(branch)));
        if (shared.isEmpty()) {
            return List.of(disjunction);
        }
        List<Term> rest = disjunction.arguments().stream()
                .map(branch -> Terms.and(Terms.conjuncts(branch).stream()
                        .filter(part -> !shared.contains(part))
                        .toList()))
                .toList();
        shared.addAll(conjuncts(Terms.call(Function.OR, Type.BOOLEAN, rest)));
        return shared;
    }

    /** In canonical order, and without the conjuncts that follow from the rest. */
    static List<Term> withoutImplied(List<Term> conjuncts) {
        if (conjuncts.contains(Terms.FALSE)) {
            return List.of(Terms.FALSE);
        }
        var kept = new ArrayList<>(Terms.sorted(conjuncts));
        for (Term conjunct : List.copyOf(kept)) {
            Set<Leaf> used = Terms.leaves(conjunct);
            List<Term> related = kept.stream()
                    .filter(other -> !other.equals(conjunct) && !Collections.disjoint(used, Terms.leaves(other)))
                    .toList();
            boolean mayBeTrivial = conjunct instanceof Term.Call call
                    && (call.function() == Function.OR || call.function() == Function.NOT);
            if ((mayBeTrivial || !related.isEmpty()) && related.size() <= MOST_PREMISES && follows(conjunct, related)) {
                kept.remove(conjunct);
            }
        }
        return List.copyOf(kept);
    }

    private static boolean follows(Term conjunct, List<Term> premises) {
        return IMPLICATIONS.isBound()
                ? IMPLICATIONS
                        .get()
                        .computeIfAbsent(
                                conjunct.id().andInOrder(premises), _ -> implies(Terms.and(premises), conjunct))
                : implies(Terms.and(premises), conjunct);
    }

    /**
     * Each part of a join that a layout tries has many of the whole's conjuncts, and asks the same of them. The answers are kept for one plan
     * only, since an identity does not say what type a table's column has.
     */
    public static <T> T rememberingProofs(Supplier<T> planning) {
        return ScopedValue.where(IMPLICATIONS, new HashMap<>())
                .where(DISJOINT, new HashMap<>())
                .call(planning::get);
    }
}
