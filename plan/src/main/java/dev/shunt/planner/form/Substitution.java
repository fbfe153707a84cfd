package dev.shunt.planner.form;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Renumbers instances, or exchanges leaves, also within the conditions of attachments. */
public final class Substitution {
    private final Map<Instance, Integer> occurrences;
    private final Map<Term.Leaf, Term.Leaf> leaves;
    private final Map<Instance, Instance> rewritten = new HashMap<>();

    private Substitution(Map<Instance, Integer> occurrences, Map<Term.Leaf, Term.Leaf> leaves) {
        this.occurrences = occurrences;
        this.leaves = leaves;
    }

    static Substitution renumbering(Map<Instance, Integer> occurrences) {
        return new Substitution(occurrences, Map.of());
    }

    public static Substitution exchanging(Map<Term.Leaf, Term.Leaf> leaves) {
        return new Substitution(Map.of(), leaves);
    }

    /** Renumbers {@code moved} so that it shares with {@code fixed} no instance that must be told apart. */
    public static Substitution separating(List<Instance> moved, List<Instance> fixed) {
        var occurrences = new HashMap<Instance, Integer>();
        for (Instance instance : moved) {
            int taken = nextOccurrence(instance, fixed);
            if (taken > 0) {
                occurrences.put(instance, instance.occurrence() + taken);
            }
        }
        return renumbering(occurrences);
    }

    /** Numbers the instances of each atom the other way round. */
    public static Substitution mirroring(List<Instance> instances) {
        var occurrences = new HashMap<Instance, Integer>();
        for (Instance instance : instances) {
            int count = nextOccurrence(instance, instances);
            if (count > 1) {
                occurrences.put(instance, count - 1 - instance.occurrence());
            }
        }
        return renumbering(occurrences);
    }

    private static int nextOccurrence(Instance instance, List<Instance> others) {
        int next = 0;
        for (Instance other : others) {
            if (instance.family().isPresent() && instance.family().equals(other.family())) {
                next = Math.max(next, other.occurrence() + 1);
            }
        }
        return next;
    }

    public Instance apply(Instance instance) {
        Instance result = changesNothing() ? instance : rewritten.get(instance);
        if (result == null) {
            Atom atom = instance.atom() instanceof Atom.Attachment old
                    ? Atom.Attachment.of(old.kind(), old.right(), apply(old.condition()), old.unique())
                    : instance.atom();
            int occurrence = occurrences.getOrDefault(instance, instance.occurrence());
            result = occurrence == instance.occurrence()
                            && atom.id().equals(instance.atom().id())
                    ? instance
                    : Instance.of(atom, occurrence);
            rewritten.put(instance, result);
        }
        return result;
    }

    public Term apply(Term term) {
        if (changesNothing()) {
            return term;
        }
        return Terms.replaceLeaves(term, leaf -> {
            Term.Leaf exchanged = leaves.get(leaf);
            return exchanged != null ? exchanged : leaf.movedTo(apply(leaf.instance()));
        });
    }

    private boolean changesNothing() {
        return occurrences.isEmpty() && leaves.isEmpty();
    }

    public List<Term> apply(List<Term> terms) {
        return terms.stream().map(this::apply).toList();
    }
}
