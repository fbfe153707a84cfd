package dev.shunt.sql.bind;

import dev.shunt.algebra.AggregateCall;
import dev.shunt.algebra.RankKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Name;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.TypeName;
import dev.shunt.sql.syntax.Window;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ZonedTimestamp;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Binds calls of scalar, aggregate and window functions. */
final class InvocationBinder {
    private final SelectScope block;
    private final Binding binding;
    private final TermBinder terms;

    InvocationBinder(SelectScope block, TermBinder terms) {
        this.block = block;
        this.binding = block.binding();
        this.terms = terms;
    }

    Expression bind(Expr.Invocation call) {
        String name = call.name();
        if (FunctionNames.UNSUPPORTED_AGGREGATES.contains(name)) {
            throw SourceError.unsupported(call.offset(), "the aggregate function " + name + "()");
        }
        if (FunctionNames.UNSUPPORTED_WINDOWS.contains(name)) {
            throw SourceError.unsupported(call.offset(), "the window function " + name + "()");
        }
        if (FunctionNames.RANKS.contains(name)) {
            return block.defer(rank(call), call.offset());
        }
        Optional<AggregateCall.Kind> kind = Aggregates.named(name);
        if (kind.isPresent()) {
            return block.defer(aggregate(kind.get(), call), call.offset());
        }
        Expression result = scalar(call);
        if (call.distinct() || call.filter().isPresent() || call.window().isPresent()) {
            throw new SourceError(
                    call.offset(),
                    SqlState.WRONG_OBJECT_TYPE,
                    "DISTINCT, FILTER or OVER specified, but " + name + " is not an aggregate function");
        }
        return result;
    }

    private Expression scalar(Expr.Invocation call) {
        String name = call.name();
        boolean clock =
                FunctionNames.CLOCKS.containsKey(name) && call.arguments().size() <= 1;
        boolean varies = FunctionNames.VARYING.contains(name)
                || (name.equals("age") && call.arguments().size() == 1);
        if (clock || varies) {
            binding.refuseInDefinition(call.offset(), name + "()");
            if (varies) {
                throw SourceError.unsupported(call.offset(), name + "()");
            }
            return clock(call);
        }
        List<Expression> arguments = terms.bind(call.arguments());
        return binding.typed(call.offset(), () -> binding.typing().function(name, arguments));
    }

    /** {@code current_timestamp} and its like may say how many decimals they want. */
    private Expression clock(Expr.Invocation call) {
        List<Integer> decimals = call.arguments().stream()
                .map(argument -> argument instanceof Expr.Numeral numeral
                                && numeral.digits().matches("[0-9]")
                        ? Integer.valueOf(numeral.digits())
                        : Integer.valueOf(-1))
                .toList();
        Type type = Types.named(new TypeName(call.offset(), FunctionNames.CLOCKS.get(call.name()), decimals));
        long micros =
                ChronoUnit.MICROS.between(Instant.EPOCH, binding.execution().now());
        return binding.typing().cast(new Constant(new ZonedTimestamp(micros), Type.TIMESTAMPTZ), type);
    }

    private Deferred rank(Expr.Invocation call) {
        if (call.window().isEmpty()
                || !call.arguments().isEmpty()
                || call.distinct()
                || call.filter().isPresent()) {
            throw new SourceError(
                    call.offset(),
                    SqlState.WRONG_OBJECT_TYPE,
                    "window function " + call.name() + " requires an OVER clause, and takes nothing else");
        }
        Window window = spelledOut(call.window().get(), block.windows());
        RankKind kind = RankKind.valueOf(call.name().toUpperCase(Locale.ROOT));
        if (kind == RankKind.ROW_NUMBER && window.order().isEmpty()) {
            binding.refuseInDefinition(call.offset(), "ROW_NUMBER without ORDER BY");
        }
        List<SortKey> order = window.order().stream()
                .map(key -> new SortKey(terms.settled(key.value(), Clause.WINDOW), key.descending(), key.nullsFirst()))
                .toList();
        return new Deferred.Rank(kind, partition(window), order);
    }

    private Deferred aggregate(AggregateCall.Kind kind, Expr.Invocation call) {
        if (call.window().isEmpty()) {
            AggregateCall bound = aggregateCall(kind, call, Clause.AGGREGATE);
            List<Expression> operands = Relations.operands(bound).toList();
            List<Expression> used = operands.stream().flatMap(block::sourcesOf).toList();
            if (used.stream().noneMatch(Expression.Column.class::isInstance)
                    && used.stream().anyMatch(Binding::isOuterReference)) {
                throw SourceError.unsupported(call.offset(), "an aggregate of only an enclosing query's columns");
            }
            return new Deferred.Aggregate(bound);
        }
        Window window = spelledOut(call.window().get(), block.windows());
        if (!window.order().isEmpty()) {
            throw SourceError.unsupported(call.offset(), "a running " + call.name() + "() OVER (ORDER BY ...)");
        }
        if (call.distinct()) {
            throw SourceError.unsupported(call.offset(), "DISTINCT in a window function");
        }
        return new Deferred.Total(aggregateCall(kind, call, Clause.WINDOW), partition(window));
    }

    private AggregateCall aggregateCall(AggregateCall.Kind kind, Expr.Invocation call, Clause clause) {
        if (call.arguments().size() != 1) {
            throw new SourceError(
                    call.offset(), SqlState.UNDEFINED_FUNCTION, call.name() + "() takes exactly one argument");
        }
        Expr term = call.arguments().getFirst();
        boolean countsRows = kind == AggregateCall.Kind.COUNT
                && !call.distinct()
                && term instanceof Expr.Star star
                && star.table().isEmpty();
        Expression given = countsRows ? Expression.ONE : terms.bind(term, clause);
        Expression argument = given.type().equals(Type.UNKNOWN)
                ? binding.converted(term.offset(), given, Aggregates.typeOfLiteral(kind))
                : given;
        Type type = Aggregates.resultType(kind, argument.type())
                .orElseThrow(() -> new SourceError(
                        call.offset(),
                        SqlState.UNDEFINED_FUNCTION,
                        "function %s(%s) does not exist"
                                .formatted(call.name(), given.type().sqlName())));
        return new AggregateCall(kind, argument, call.distinct(), terms.condition(call.filter(), clause), type);
    }

    private List<Expression> partition(Window window) {
        return window.partition().stream()
                .map(term -> terms.settled(term, Clause.WINDOW))
                .distinct()
                .toList();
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
        if (!window.partition().isEmpty()
                || (!window.order().isEmpty() && !base.order().isEmpty())) {
            throw new SourceError(
                    name.offset(),
                    SqlState.WINDOWING_ERROR,
                    "cannot override the PARTITION BY or ORDER BY of window \"" + name.text() + "\"");
        }
        return new Window(Optional.empty(), base.partition(), window.order().isEmpty() ? base.order() : window.order());
    }
}
