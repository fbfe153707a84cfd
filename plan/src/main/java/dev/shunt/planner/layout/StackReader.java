package dev.shunt.planner.layout;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.WindowLayer;
import dev.shunt.value.Type;
import java.util.OptionalLong;

/**
 * Reads flat terms of a {@link WindowLayer}, and makes its store hold and compute what they need.
 *
 * @param rankBound present if the top layer is a ROW_NUMBER, and rows beyond this one are dropped. All of those then get the next
 *     number, so that a write renumbers only so many
 */
record StackReader(WindowLayer top, OptionalLong rankBound, RowDesign store, String view) {
    /** A formula that the store is sorted by is not computed again. */
    Expression read(Term term) {
        if (term instanceof Term.Leaf leaf) {
            return top.giving(leaf)
                    .map(layer -> result(layer, leaf, leaf.type()))
                    .orElseGet(() -> store.read(leaf, view));
        }
        if (!(term instanceof Term.Call call) || store.isSortedBy(call)) {
            return store.read(term, view);
        }
        if (call.function() == Function.FAILURE_OF) {
            return Terms.toExpression(call, this::read);
        }
        // LAG and its like take the one value out of a record, which then need not be made.
        return WindowLayer.recordOpenedBy(call)
                .flatMap(record -> top.giving(record).map(layer -> result(layer, record, call.type())))
                .orElseGet(() -> new Expression.Call(
                        call.function(),
                        call.arguments().stream().map(this::read).toList(),
                        call.type()));
    }

    private Expression result(WindowLayer layer, Term.Leaf leaf, Type type) {
        Atom.Ranked.Call call = layer.callOf(leaf);
        WindowCall shape = layer.inStoredOrder(
                rankBound.isPresent() && layer.window().id().equals(top.window().id())
                        ? call.shape().within(Frame.rows(Frame.Bound.at(-rankBound.getAsLong()), Frame.Bound.CURRENT))
                        : call.shape());
        int peerKeys = layer.window().asWindow().peerKeys();
        Frame frame = shape.frame();
        // Where the written order leaves no ties, each row is its only peer.
        if (peerKeys == layer.base().order().size()
                && (frame.unit() == Frame.Unit.GROUPS
                        || (frame.start().offset() == null && frame.end().offset() == null))) {
            frame = Frame.rows(frame.start(), frame.end());
        }
        return store.compute(
                layer.within().stream().map(this::read).toList(),
                frame.unit() == Frame.Unit.ROWS ? 0 : peerKeys,
                new WindowCall(shape.kind(), read(layer.flatInput(call.argument())), frame, shape.parameter(), type));
    }
}
