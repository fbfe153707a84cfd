package dev.shunt.planner.layout;

import dev.shunt.algebra.JoinKind;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute.Passed;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import java.util.List;

/**
 * One of two joins that add up to a full join: one side left-joined to the other, or the other's rows that have no match.
 *
 * @param kept the side whose rows these are
 * @param attached the other side
 */
record FullJoinHalf(Rows rows, Passed.Side kept, Instance attached) {
    /** The first is the left join. */
    static List<FullJoinHalf> of(Atom.Full full, Passed.Side first) {
        return List.of(
                of(full, first, JoinKind.LEFT),
                of(full, first == Passed.Side.LEFT ? Passed.Side.RIGHT : Passed.Side.LEFT, JoinKind.ANTI));
    }

    private static FullJoinHalf of(Atom.Full full, Passed.Side kept, JoinKind kind) {
        List<Term> condition = full.condition().stream()
                .map(conjunct -> Terms.replaceLeaves(conjunct, leaf -> {
                    var passed = (Passed) leaf.attribute();
                    return passed.side() == kept
                            ? passed.term()
                            : Instance.SELF.leaf(new Passed(Passed.Side.RIGHT, passed.term()));
                }))
                .toList();
        List<Rows> sides =
                kept == Passed.Side.LEFT ? List.of(full.left(), full.right()) : List.of(full.right(), full.left());
        Instance attached = Instance.of(Atom.Attachment.of(kind, sides.getLast(), condition, false));
        return new FullJoinHalf(
                sides.getFirst().including(List.of(attached.leaf(new Passed(Passed.Side.RIGHT, Terms.TRUE)))),
                kept,
                attached);
    }

    /** A column of the full join, over this half's rows. */
    Term restate(Term column) {
        return Terms.replaceLeaves(column, leaf -> {
            var passed = (Passed) leaf.attribute();
            if (passed.side() == kept) {
                return passed.term();
            }
            return ((Atom.Attachment) attached.atom()).kind() == JoinKind.LEFT
                    ? attached.leaf(new Passed(Passed.Side.RIGHT, passed.term()))
                    : Terms.literal(null, leaf.type());
        });
    }
}
