package dev.shunt.sql.bind;

import dev.shunt.algebra.Frame;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.Window;
import dev.shunt.value.Interval;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.TypeDescriptor;
import dev.shunt.value.Values;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Binds OVER clauses, and the calls of window functions that are no aggregates. */
final class WindowBinder {
    private final SelectScope scope;
    private final Binding binding;
    private final TermBinder terms;

    WindowBinder(SelectScope scope, TermBinder terms) {
        this.scope = scope;
        this.binding = scope.binding();
        this.terms = terms;
    }

    /** Up to the last peer, which without an order is the whole partition. */
    static Frame usualFrame(List<SortKey> order) {
        return order.isEmpty()
                ? Frame.WHOLE
                : new Frame(Frame.Unit.RANGE, Frame.Bound.UNBOUNDED, Frame.Bound.CURRENT, Zone.UTC.name());
    }

    Expression call(WindowFunction function, Expr.Invocation call) {
        if (call.window().isEmpty()
                || !function.takes(call.arguments().size())
                || call.distinct()
                || call.filter().isPresent()
                || !call.order().isEmpty()) {
            throw new SourceError(
                    call.offset(),
                    SqlState.WRONG_OBJECT_TYPE,
                    "window function " + call.name()
                            + " requires an OVER clause, and takes nothing else but its own arguments");
        }
        BoundWindow window = bind(call);
        if (function == WindowFunction.ROW_NUMBER && window.order().isEmpty()) {
            binding.refuseInDefinition(call.offset(), "ROW_NUMBER without ORDER BY");
        }
        var arguments = new ArrayList<Expression>();
        for (Expr term : call.arguments()) {
            Expression given = terms.bind(term, Clause.WINDOW);
            arguments.add(
                    function.countsRows(arguments.size())
                            ? Constants.of(
                                            term,
                                            given,
                                            Type.INT,
                                            binding,
                                            "the number that " + call.name() + "() takes")
                                    .orElse(new Constant(1L, Type.INT))
                            : arguments.isEmpty() ? binding.settled(term.offset(), given) : given);
        }
        return binding.typed(call.offset(), () -> function.compute(window, arguments));
    }

    BoundWindow bind(Expr.Invocation call) {
        Window window = spelledOut(call.window().orElseThrow(), scope.windows());
        List<Expression> partition = window.partition().stream()
                .map(term -> terms.settled(term, Clause.WINDOW))
                .distinct()
                .toList();
        List<SortKey> order = terms.order(window.order(), Clause.WINDOW);
        return new BoundWindow(
                scope,
                call.offset(),
                partition,
                order,
                window.frame().map(written -> frame(written, order)).orElse(usualFrame(order)));
    }

    private Frame frame(Window.Extent written, List<SortKey> order) {
        boolean byValue = written.unit() == Frame.Unit.RANGE
                && (written.start().offset().isPresent()
                        || written.end().offset().isPresent());
        if ((byValue && order.size() != 1) || (written.unit() == Frame.Unit.GROUPS && order.isEmpty())) {
            throw new SourceError(
                    written.offset(),
                    SqlState.WINDOWING_ERROR,
                    byValue
                            ? "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"
                            : "GROUPS mode requires an ORDER BY clause");
        }
        Optional<Type> ranged =
                byValue ? Optional.of(order.getFirst().value().type().unconstrained()) : Optional.empty();
        Zone zone =
                ranged.equals(Optional.of(Type.TIMESTAMPTZ)) ? binding.typing().zone() : Zone.UTC;
        var frame = new Frame(
                written.unit(), bound(written.start(), ranged, zone), bound(written.end(), ranged, zone), zone.name());
        return frame.isWhole() || (order.isEmpty() && written.unit() == Frame.Unit.RANGE) ? Frame.WHOLE : frame;
    }

    /** {@code ranged} is the type of the key, if the offset is a difference of its values. */
    private Frame.Bound bound(Window.Bound written, Optional<Type> ranged, Zone zone) {
        if (written.offset().isEmpty()) {
            return new Frame.Bound(written.side(), null);
        }
        Expr term = written.offset().get();
        Type type = ranged.map(key -> offsetType(key, term)).orElse(Type.BIGINT);
        Constant zero = Expressions.sample(type);
        Object offset = Constants.of(term, terms.bind(term, Clause.WINDOW), type, binding, "a frame's offset")
                .orElse(zero)
                .value();
        if (offset == null) {
            throw new SourceError(term.offset(), SqlState.NULL_NOT_ALLOWED, "frame offset must not be null");
        }
        if (Values.compare(offset, zero.value()) < 0 || offset.equals(Double.NaN)) {
            throw new SourceError(term.offset(), SqlState.INVALID_FRAME_OFFSET, "frame offset must not be negative");
        }
        var bound = new Frame.Bound(written.side(), offset);
        if (offset instanceof Interval span) {
            if (span.months() < 0
                    || span.days() < 0
                    || span.micros() < 0
                    || Frame.followsUnevenly(bound, ranged.orElseThrow(), zone.name())) {
                throw SourceError.unsupported(
                        term.offset(),
                        "a frame's offset with a negative part, or FOLLOWING a timestamp by months or by days that vary in length,");
            }
        }
        return bound;
    }

    private static Type offsetType(Type key, Expr term) {
        if (key.kind().number()) {
            return key.kind().integral() ? Type.BIGINT : key.equals(Type.NUMERIC) ? key : Type.DOUBLE;
        }
        if (key.kind().descriptor().category() != TypeDescriptor.Category.MOMENT
                && !key.equals(Type.TIME)
                && !key.equals(Type.INTERVAL)) {
            throw SourceError.unsupported(term.offset(), "RANGE with an offset for the type " + key.sqlName());
        }
        return Type.INTERVAL;
    }

    /** A named window can extend only those before it. */
    private static Window spelledOut(Window window, List<Query.NamedWindow> named) {
        if (window.base().isEmpty()) {
            return window;
        }
        Name name = window.base().get();
        int position = named.stream().map(each -> each.name().text()).toList().indexOf(name.text());
        if (position < 0) {
            throw new SourceError(
                    name.offset(), SqlState.UNDEFINED_OBJECT, "window \"" + name.text() + "\" does not exist");
        }
        Window base = spelledOut(named.get(position).window(), named.subList(0, position));
        boolean adds = !window.order().isEmpty() || window.frame().isPresent();
        if (!window.partition().isEmpty()
                || (!window.order().isEmpty() && !base.order().isEmpty())
                || (adds && base.frame().isPresent())) {
            throw new SourceError(
                    name.offset(),
                    SqlState.WINDOWING_ERROR,
                    "cannot override the PARTITION BY, ORDER BY or frame of window \"" + name.text() + "\"");
        }
        return new Window(
                Optional.empty(),
                base.partition(),
                window.order().isEmpty() ? base.order() : window.order(),
                window.frame().or(base::frame));
    }
}
