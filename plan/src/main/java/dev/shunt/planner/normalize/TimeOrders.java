package dev.shunt.planner.normalize;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.WindowCall;
import dev.shunt.expression.Function;
import dev.shunt.planner.form.Atom.Ranked.Order;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.value.Type;
import java.util.List;

/** An age changes every second, but the order of ages does not. So a store can keep that order without the time. */
final class TimeOrders {
    private TimeOrders() {}

    /** Keys that sort and tie all rows as these do, and that do without the time where that is possible. */
    static List<Order> withoutTime(List<Order> order) {
        return order.stream().map(TimeOrders::withoutTime).toList();
    }

    /** Whether the call's frame reaches a distance from the key, which then has to keep its value. */
    static boolean measuresKey(WindowCall call) {
        Frame frame = call.frame();
        return frame != null
                && frame.unit() == Frame.Unit.RANGE
                && (frame.start().offset() != null || frame.end().offset() != null);
    }

    private static Order withoutTime(Order key) {
        if (!(key.value() instanceof Term.Call call) || !Terms.usesClock(call)) {
            return key;
        }
        if (isTimeAlone(call)) {
            return new Order(Terms.TRUE, key.descending(), key.nullsFirst());
        }
        if (call.function() == Function.EXTRACT
                && call.argument(0).equals(Terms.literal("epoch", Type.TEXT))
                && call.argument(1) instanceof Term.Call span
                && isSpan(span)) {
            return withoutTime(new Order(span, key.descending(), key.nullsFirst()));
        }
        for (int side = 0; side < 2 && isSpan(call); side++) {
            if (isTimeAlone(call.argument(side)) && !mayBeNull(call.argument(side))) {
                return new Order(call.argument(1 - side), key.descending() == (side == 1), key.nullsFirst());
            }
        }
        return key;
    }

    private static boolean isSpan(Term.Call call) {
        return call.function() == Function.SUBTRACT
                && List.of(Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ)
                        .contains(call.argument(1).type().kind());
    }

    private static boolean isTimeAlone(Term term) {
        return Terms.usesClock(term) && Terms.leaves(term).isEmpty();
    }

    private static boolean mayBeNull(Term time) {
        return Terms.isNull(time)
                || (time instanceof Term.Call call
                        && call.function() != Function.CLOCK
                        && (!call.function().propagatesNull()
                                || call.function().descriptor().mayGiveNull()
                                || call.arguments().stream().anyMatch(TimeOrders::mayBeNull)));
    }
}
