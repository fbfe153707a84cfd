package dev.shunt.planner.layout;

import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.value.Lists;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Some joined rows, as the rows of one instance with what each of them looks up. That instance is the root, and is usually
 * the facts. Nothing is stored between the joins, and no row of a table or of groups is moved.
 *
 * @param steps one for each other instance, after that of its host
 */
record Snowflake(Rows rows, Instance root, List<Step> steps) {
    /**
     * One part of a lookup's key.
     *
     * @param given over the host
     * @param own what it must equal, over the rows that are looked up
     * @param stated the conjunct that says so, unless the two are of one class
     */
    record Binding(Term given, Term own, Optional<Term> stated) {}

    record Step(Instance instance, Instance host, List<Binding> key, Target target) {}

    /** Where an instance's one row is found. */
    sealed interface Target {
        /** In its own table or groups. */
        record OwnStore() implements Target {}

        /** In the table or groups at the root of an attachment's right side. */
        record Nested(Snowflake right) implements Target {}

        /** In an index, as these rows have one for each key, but no store of theirs has that key. */
        record Indexed(Operand operand) implements Target {}

        /** In groups by the key, as a semi or anti join asks only whether there are any rows. */
        record Counted(Atom.Group group) implements Target {}
    }

    /** How many indexes and groups it takes, besides copies. */
    int stores() {
        return (isStored(root) ? 0 : 1)
                + steps.stream()
                        .mapToInt(step -> switch (step.target) {
                            case Target.OwnStore _ -> 0;
                            case Target.Nested nested -> nested.right.stores();
                            case Target.Indexed _, Target.Counted _ -> 1;
                        })
                        .sum();
    }

    int lookups() {
        return steps.stream()
                .mapToInt(step -> step.target instanceof Target.Nested nested ? 1 + nested.right.lookups() : 1)
                .sum();
    }

    static boolean isStored(Instance instance) {
        return instance.atom() instanceof Atom.Table
                || instance.atom() instanceof Atom.Group
                || instance.atom() instanceof Atom.Sealed;
    }

    /** The instances that lead to the store which holds the leaf, the outermost first. */
    List<Instance> placeOf(Term.Leaf leaf) {
        for (Step step : steps) {
            if (step.instance.equals(leaf.instance())
                    && step.target instanceof Target.Nested nested
                    && ((Attribute.Passed) leaf.attribute()).term() instanceof Term.Leaf inner) {
                return Lists.concatenate(List.of(step.instance), nested.right.placeOf(nested.right.nearest(inner)));
            }
        }
        return List.of(leaf.instance());
    }

    /** Of the leaves that equal this one, that of the earliest instance. So a key is read from what refers to it. */
    Term.Leaf nearest(Term.Leaf leaf) {
        return Collections.min(
                rows.classOf(leaf),
                Comparator.comparingInt(member -> IntStream.range(0, steps.size())
                        .filter(i -> steps.get(i).instance.equals(member.instance()))
                        .findFirst()
                        .orElse(-1)));
    }
}
