package dev.shunt.sql.bind;

import dev.shunt.algebra.SortKey;
import dev.shunt.expression.Calls;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.Expressions;
import dev.shunt.expression.Function;
import dev.shunt.expression.Typing;
import dev.shunt.sql.bind.Namespace.Entry;
import dev.shunt.sql.syntax.Expr;
import dev.shunt.sql.syntax.Ordering;
import dev.shunt.sql.syntax.Query;
import dev.shunt.sql.syntax.SourceError;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Binds terms to expressions over the columns of a {@link SelectScope}. */
public final class TermBinder {
    private static final Expression UNTYPED_NULL = new Constant(null, Type.UNKNOWN);

    private final SelectScope block;
    private final Binding binding;
    private final ComparisonBinder comparisons;
    private final InvocationBinder invocations;
    private final SubqueryBinder subqueries;

    public TermBinder(SelectScope block) {
        this.block = block;
        this.binding = block.binding();
        this.comparisons = new ComparisonBinder(binding, this);
        this.invocations = new InvocationBinder(block, this);
        this.subqueries = new SubqueryBinder(block, this);
    }

    /** The result is UNKNOWN if the term is a bare literal or parameter. */
    public Expression bind(Expr term, Clause clause) {
        Expression value = bind(term);
        block.check(value, clause);
        return value;
    }

    /** A missing condition is TRUE. */
    public Expression condition(Optional<Expr> term, Clause clause) {
        return term.map(present -> truth(present, bind(present, clause), clause.description()))
                .orElse(Expression.TRUE);
    }

    /** Binds a select list, and names its columns. */
    public List<Entry> items(List<Query.Item> items, Clause clause) {
        var entries = new ArrayList<Entry>();
        for (Query.Item item : items) {
            if (item.value() instanceof Expr.Star star) {
                entries.addAll(block.expand(star));
            } else {
                Expression value = bind(item.value(), clause);
                entries.add(new Entry(item.alias().orElseGet(() -> ColumnNames.of(item.value(), subqueries)), value));
            }
            binding.expansion().checkColumns(item.value().offset(), entries.size());
        }
        return List.copyOf(entries);
    }

    Expression settled(Expr term, Clause clause) {
        return binding.settled(term.offset(), bind(term, clause));
    }

    List<SortKey> order(List<Ordering> keys, Clause clause) {
        return keys.stream()
                .map(key -> new SortKey(settled(key.value(), clause), key.descending(), key.nullsFirst()))
                .toList();
    }

    List<Expression> bind(List<Expr> terms) {
        return terms.stream().map(this::bind).toList();
    }

    Expression argumentOf(String function, Expr term) {
        return JsonRows.TAKERS.contains(function) ? JsonRows.of(term, block).orElseGet(() -> bind(term)) : bind(term);
    }

    Expression bind(Expr term) {
        binding.expansion().countTerm(term.offset());
        return switch (term) {
            case Expr.Numeral numeral -> SourceError.at(term.offset(), () -> number(numeral.digits()));
            case Expr.Text text -> new Constant(text.value(), Type.UNKNOWN);
            case Expr.Truth truth -> new Constant(truth.value(), Type.BOOLEAN);
            case Expr.Null _ -> UNTYPED_NULL;
            case Expr.Placeholder placeholder -> parameter(placeholder);
            case Expr.Reference reference -> block.column(reference);
            case Expr.Collated collated -> block.column(collated.column());
            case Expr.Star _ -> throw SourceError.unsupported(term.offset(), "a whole row as a value");
            case Expr.Row _ -> throw SourceError.unsupported(term.offset(), "a row outside a comparison");
            case Expr.Default _ -> throw SourceError.syntax(term.offset(), "DEFAULT is not allowed in this context");
            case Expr.Operation operation -> comparisons.operation(operation);
            case Expr.And and -> Expressions.and(truths(and.operands(), "AND"));
            case Expr.Or or -> Expressions.or(truths(or.operands(), "OR"));
            case Expr.Not not -> Expressions.not(truth(not.operand(), "NOT"));
            case Expr.IsNull test -> comparisons.isNull(test);
            case Expr.IsTruth test -> isTruth(test);
            case Expr.NotDistinct test -> comparisons.notDistinct(test);
            case Expr.InList test -> comparisons.in(test);
            case Expr.Case conditional -> conditional(conditional);
            case Expr.Cast cast -> cast(cast);
            case Expr.Invocation invocation -> invocations.bind(invocation);
            case Expr.ArrayOf array -> array(array, Optional.empty());
            case Expr.Subscript subscript -> subscript(subscript);
            case Expr.Quantified test -> comparisons.quantified(test);
            case Expr.Scalar scalar -> subqueries.scalar(scalar);
            case Expr.Exists exists -> subqueries.exists(exists);
            case Expr.Any any -> subqueries.any(any);
        };
    }

    private static Expression number(String digits) {
        var value = (BigDecimal) ValueText.parse(digits, Type.NUMERIC);
        if (digits.chars().allMatch(character -> character == '-' || Character.isDigit(character))) {
            BigInteger whole = value.toBigInteger();
            if (whole.bitLength() < Long.SIZE) {
                return new Constant(whole.longValue(), whole.bitLength() < Integer.SIZE ? Type.INT : Type.BIGINT);
            }
        }
        return new Constant(value, Type.NUMERIC);
    }

    private Expression parameter(Expr.Placeholder placeholder) {
        if (binding.isDefinition()) {
            throw SourceError.unsupported(placeholder.offset(), "a parameter in a definition");
        }
        return binding.parameters().get(placeholder.number() - 1);
    }

    private Expression cast(Expr.Cast cast) {
        Type type = Types.named(cast.type());
        Expression value =
                cast.operand() instanceof Expr.ArrayOf array && type.kind().isArray()
                        ? array(array, Optional.of(type))
                        : bind(cast.operand());
        int offset = cast.operand() instanceof Expr.Text text ? text.offset() : cast.offset();
        return binding.typed(offset, () -> binding.typing().cast(value, type));
    }

    /** A cast that follows gives the elements their type. */
    private Expression array(Expr.ArrayOf array, Optional<Type> castTo) {
        if (array.elements().isEmpty()) {
            return new Constant(
                    ArrayValue.EMPTY,
                    castTo.orElseThrow(() -> new SourceError(
                            array.offset(), SqlState.INDETERMINATE_TYPE, "cannot determine type of empty array")));
        }
        List<Expression> elements = bind(array.elements()).stream()
                .map(element -> castTo.map(type -> binding.converted(array.offset(), element, type.element()))
                        .orElse(element))
                .toList();
        return binding.typed(array.offset(), () -> binding.typing().call(Function.ARRAY, elements));
    }

    private Expression subscript(Expr.Subscript subscript) {
        Expression array = bind(subscript.array());
        if (subscript.continued() && array.type().kind().isArray()) {
            // The next bracket is of a second dimension, and not of this one's result.
            throw SourceError.unsupported(subscript.offset(), "more than one subscript of an array");
        }
        Expression first = bind(subscript.first());
        Optional<Expression> last = subscript.last().map(this::bind);
        Typing typing = binding.typing();
        return binding.typed(subscript.offset(), () -> {
            if (array.type().equals(Type.JSONB) && last.isEmpty()) {
                Expression step = typing.cast(first, Type.TEXT);
                return typing.operator("#>", array, typing.call(Function.ARRAY, step));
            }
            if (!array.type().kind().isArray()) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        "cannot subscript type " + array.type().sqlName());
            }
            Expression from = typing.assign(first, Type.INT);
            return last.map(end -> typing.call(Function.SLICE, array, from, typing.assign(end, Type.INT)))
                    .orElseGet(() -> typing.call(Function.ELEMENT, array, from));
        });
    }

    private Expression isTruth(Expr.IsTruth test) {
        Expression value = truth(test.operand(), "IS");
        return test.value()
                .map(wanted -> Calls.of(Function.NOT_DISTINCT, value, new Constant(wanted, Type.BOOLEAN)))
                .orElseGet(() -> Calls.of(Function.IS_NULL, value));
    }

    private Expression conditional(Expr.Case conditional) {
        var arguments = new ArrayList<Expression>();
        for (int index = 0; index < conditional.conditions().size(); index++) {
            arguments.add(truth(conditional.conditions().get(index), "CASE/WHEN"));
            arguments.add(bind(conditional.results().get(index)));
        }
        arguments.add(bind(conditional.otherwise()));
        return binding.typed(conditional.offset(), () -> binding.typing().call(Function.CASE, arguments));
    }

    private List<Expression> truths(List<Expr> terms, String user) {
        return terms.stream().map(term -> truth(term, user)).toList();
    }

    private Expression truth(Expr term, String user) {
        return truth(term, bind(term), user);
    }

    private Expression truth(Expr term, Expression value, String user) {
        if (!value.type().equals(Type.BOOLEAN) && !value.type().equals(Type.UNKNOWN)) {
            throw new SourceError(
                    term.offset(),
                    SqlState.DATATYPE_MISMATCH,
                    "argument of %s must be type boolean, not type %s"
                            .formatted(user, value.type().sqlName()));
        }
        return binding.converted(term.offset(), value, Type.BOOLEAN);
    }
}
