package dev.shunt.sql.bind;

import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.sql.syntax.TypeName;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.util.List;
import java.util.Optional;

/** Binds calls of scalar, aggregate and window functions. */
final class InvocationBinder {
    private final SelectScope block;
    private final Binding binding;
    private final TermBinder terms;
    private final WindowBinder windows;
    private final AggregateBinder aggregates;

    InvocationBinder(SelectScope block, TermBinder terms) {
        this.block = block;
        this.binding = block.binding();
        this.terms = terms;
        this.windows = new WindowBinder(block, terms);
        this.aggregates = new AggregateBinder(block, terms, windows);
    }

    Expression bind(Expr.Invocation call) {
        String name = call.name();
        if (FunctionNames.UNSUPPORTED_AGGREGATES.contains(name)) {
            throw SourceError.unsupported(call.offset(), "the aggregate function " + name + "()");
        }
        Optional<Expression> overRows = WindowFunction.named(name)
                .map(function -> windows.call(function, call))
                .or(() -> AggregateFunction.named(name).map(function -> aggregates.call(function, call)));
        if (overRows.isPresent()) {
            return overRows.get();
        }
        if (name.equals("grouping")) {
            return aggregates.missingKeys(call);
        }
        Expression result = SetFunction.named(name)
                .map(function -> returningSet(function, call))
                .orElseGet(() -> scalar(call));
        if (!call.isPlain()) {
            throw new SourceError(
                    call.offset(),
                    SqlState.WRONG_OBJECT_TYPE,
                    "DISTINCT, ORDER BY, FILTER or OVER specified, but " + name + " is not an aggregate function");
        }
        return result;
    }

    private Expression scalar(Expr.Invocation call) {
        String name = call.name();
        if (FunctionNames.CLOCKS.containsKey(name) && call.arguments().size() <= 1) {
            return clock(call);
        }
        if (FunctionNames.VARYING.contains(name)) {
            Optional<Expression> ofSession = SessionFunctions.bind(call, binding, terms);
            if (ofSession.isPresent()) {
                return ofSession.get();
            }
            binding.refuseInDefinition(call.offset(), name + "()");
            throw SourceError.unsupported(call.offset(), name + "()");
        }
        if (name.equals("shunt_if_text") && call.arguments().size() == 3 && !binding.isDefinition()) {
            // The catalogs' dialect is rewritten without types, and so leaves this choice to the binder.
            Type type = terms.bind(call.arguments().getFirst()).type();
            return terms.bind(call.arguments().get(type.kind().textual() ? 1 : 2));
        }
        if (name.equals("substring")
                && call.arguments().size() == 3
                && call.arguments().get(1) instanceof Expr.Text pattern
                && call.arguments().get(2) instanceof Expr.Text escape) {
            // Two untyped texts are a pattern of SIMILAR TO and its escape, even if they look like numbers.
            if (escape.value().length() <= 1 && !pattern.value().contains("\"")) {
                var similar = Expr.Invocation.plain(call.offset(), "similar_to_escape", List.of(pattern, escape));
                return scalar(Expr.Invocation.plain(
                        call.offset(), name, List.of(call.arguments().getFirst(), similar)));
            }
            throw SourceError.unsupported(call.offset(), "SUBSTRING with this pattern and escape");
        }
        if (RecordFunction.named(name).isPresent()) {
            throw SourceError.unsupported(call.offset(), name + "() outside FROM");
        }
        if (name.equals("row_to_json") && call.arguments().size() == 1) {
            return JsonRows.of(call.arguments().getFirst(), block)
                    .orElseThrow(() -> SourceError.unsupported(
                            call.offset(), "row_to_json() of anything but the name of a table or a subquery"));
        }
        List<Expression> given = call.arguments().stream()
                .map(term -> terms.argumentOf(name, term))
                .toList();
        // Not an overload, so that a value without a type is still taken for a time.
        if (name.equals("to_char")
                && given.size() == 2
                && given.getFirst().type().kind().number()) {
            return binding.typed(call.offset(), () -> binding.typing().call(Function.NUMBER_TO_CHAR, given));
        }
        if (name.equals("substring") && given.size() == 3 && areUntypedParameters(given.subList(1, 3))) {
            throw new SourceError(
                    call.offset(),
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "SUBSTRING with a parameter as its pattern or escape is not supported. For a position and a length, write $n::int");
        }
        List<Expression> arguments = name.equals("age") && given.size() == 1
                ? List.of(midnightFor(call, given.getFirst()), given.getFirst())
                : given;
        return binding.typed(call.offset(), () -> binding.typing().function(name, arguments));
    }

    /** Whether none has a type, and not all are literals. */
    private static boolean areUntypedParameters(List<Expression> arguments) {
        return arguments.stream().allMatch(argument -> argument.type().equals(Type.UNKNOWN))
                && arguments.stream().anyMatch(Expression.Parameter.class::isInstance);
    }

    /** An age of one argument counts until the start of today. */
    private Expression midnightFor(Expr.Invocation call, Expression since) {
        Expression today = binding.typing().cast(binding.time(call.offset(), call.name()), Type.DATE);
        return binding.typing()
                .cast(today, since.type().kind() == Type.Kind.TIMESTAMP ? Type.TIMESTAMP : Type.TIMESTAMPTZ);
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
        return binding.typing().cast(binding.time(call.offset(), call.name()), type);
    }

    /** In a select list. Each of its values makes a row. */
    private Expression returningSet(SetFunction function, Expr.Invocation call) {
        List<Expression> arguments = terms.bind(call.arguments());
        if (arguments.stream()
                .flatMap(Relations::leaves)
                .anyMatch(leaf -> block.deferred(leaf).orElse(null) instanceof Deferred.Numbered)) {
            throw SourceError.unsupported(call.offset(), "a set-returning function of another's result");
        }
        SetFunction.Rows rows = function.bind(call, arguments, binding);
        List<Expression> columns =
                rows.columns().apply(block.defer(new Deferred.Numbered(rows.count()), call.offset()));
        if (columns.size() != 1) {
            throw SourceError.unsupported(call.offset(), call.name() + "() with several columns outside FROM");
        }
        return columns.getFirst();
    }
}
