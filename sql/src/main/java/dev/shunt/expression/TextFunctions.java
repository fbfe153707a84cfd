package dev.shunt.expression;

import static dev.shunt.expression.FunctionDescriptor.function;
import static dev.shunt.expression.FunctionDescriptor.operator;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.builtin.TextFormat;
import dev.shunt.expression.builtin.Texts;
import dev.shunt.value.Quoting;
import dev.shunt.value.Supervision;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.TypeDescriptor;
import dev.shunt.value.ValueText;
import dev.shunt.value.Values;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vectors;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The descriptors of functions of text. */
final class TextFunctions {
    private TextFunctions() {}

    static FunctionDescriptor unary(Operands.Unary<String> operation) {
        return function().takes("text -> text").by(o -> o.unary(operation)).neverFails();
    }

    /** @param firstLetter of the case that is changed */
    static FunctionDescriptor otherCase(Operands.Unary<String> operation, char firstLetter) {
        return unary(operation).inBatches(o -> {
            Kernel text = o.get(0);
            return batch -> text.apply(batch) instanceof Utf8Vector all
                            && Vectors.trimmed(all, batch.size()) instanceof Utf8Vector own
                    ? own.withOtherCase(firstLetter)
                    : null;
        });
    }

    static FunctionDescriptor padding(Operands.Ternary<String, Long, String> pad) {
        return function()
                .takes("text, int -> text; text, int, text -> text")
                .by(o -> o.withDefault(3, " ").ternary(pad));
    }

    static FunctionDescriptor trimming(Operands.Binary<String, String> trim) {
        return function()
                .takes("text -> text; text, text -> text")
                .by(o -> o.withDefault(2, " ").binary(trim))
                .inBatches(SearchKernels::trim)
                .neverFails();
    }

    static FunctionDescriptor substring() {
        return function()
                .takes("text, int -> text; text, int, int -> text")
                .as((typing, a) -> typing.call(Function.SUBSTR, a))
                .takes("text, text -> text")
                .as((typing, a) -> typing.call(Function.SUBSTRING_BY_PATTERN, a));
    }

    static FunctionDescriptor concatenate() {
        return operator("||")
                .typedBy(TextFunctions::typeConcatenation)
                .by(o -> o.binary(Texts::concatenate))
                .neverFails();
    }

    static FunctionDescriptor concat() {
        return function()
                .typedBy((typing, a) -> new Call(Function.CONCAT, printable(typing, a), Type.TEXT))
                .by(o -> join(new Operands.Fixed(""), o.evaluators()))
                .takesNulls()
                .neverFails();
    }

    static FunctionDescriptor concatWithSeparator() {
        return function()
                .typedBy((typing, a) -> {
                    if (a.size() < 2) {
                        throw Overloads.undefined("concat_ws", false, a);
                    }
                    return new Call(Function.CONCAT_WS, textAndPrintable("concat_ws", typing, a), Type.TEXT);
                })
                .by(o -> join(o.get(0), o.evaluators().subList(1, o.count())))
                .takesNulls()
                .neverFails();
    }

    static FunctionDescriptor format() {
        return function()
                .typedBy((typing, a) -> new Call(Function.FORMAT, textAndPrintable("format", typing, a), Type.TEXT))
                .by(o -> o.withNulls(TextFormat::of))
                .takesNulls()
                .grows();
    }

    static FunctionDescriptor quoteLiteral() {
        return function()
                .typedBy((typing, a) -> new Call(
                        Function.QUOTE_LITERAL,
                        List.of(typing.cast(SpecialForms.only("quote_literal", a), Type.TEXT)),
                        Type.TEXT))
                .by(o -> o.unary(Quoting::literal))
                .neverFails();
    }

    private static List<Expression> textAndPrintable(String function, Typing typing, List<Expression> given) {
        if (!isText(given.getFirst())) {
            throw Overloads.undefined(function, false, given);
        }
        var arguments = new ArrayList<>(printable(typing, given));
        arguments.set(0, typing.argument(given.getFirst(), Type.TEXT));
        return List.copyOf(arguments);
    }

    static long octets(Object text) {
        return ValueText.format(text).getBytes(StandardCharsets.UTF_8).length;
    }

    static String overlay(Object[] arguments) {
        var text = (String) arguments[0];
        var inserted = (String) arguments[1];
        long start = (Long) arguments[2];
        long count = arguments.length > 3 ? (Long) arguments[3] : Texts.length(inserted);
        return Texts.substring(text, 1, start - 1)
                + inserted
                + Texts.substring(text, Values.fit(start + count, Kind.INT), 1L << Integer.SIZE);
    }

    /** Arrays and JSONB have their own {@code ||}. Anything else is cast to text, if the other side is text. */
    private static Expression typeConcatenation(Typing typing, List<Expression> operands) {
        Kind left = operands.getFirst().type().kind();
        Kind right = operands.getLast().type().kind();
        if (left.isArray() || right.isArray()) {
            boolean whole = Stream.of(left, right).allMatch(kind -> kind.isArray() || kind == Kind.UNKNOWN);
            return typing.call(
                    whole ? Function.ARRAY_CAT : left.isArray() ? Function.ARRAY_APPEND : Function.ARRAY_PREPEND,
                    operands);
        }
        if ((left == Kind.JSONB || right == Kind.JSONB)
                && (left == right || left == Kind.UNKNOWN || right == Kind.UNKNOWN)) {
            return typing.call(Function.JSONB_CONCAT, operands);
        }
        if (operands.stream().noneMatch(TextFunctions::isText)) {
            throw Overloads.undefined("||", true, operands);
        }
        return new Call(
                Function.CONCATENATE,
                operands.stream()
                        .map(operand ->
                                isText(operand) ? typing.argument(operand, Type.TEXT) : typing.cast(operand, Type.TEXT))
                        .toList(),
                Type.TEXT);
    }

    private static boolean isText(Expression value) {
        return value.type().kind().descriptor().category() == TypeDescriptor.Category.STRING
                || value.type().kind() == Kind.UNKNOWN;
    }

    /** Only an instant's text depends on more than its value. */
    private static List<Expression> printable(Typing typing, List<Expression> values) {
        return typing.known(values).stream()
                .map(value -> value.type().kind().element() == Kind.TIMESTAMPTZ ? typing.cast(value, Type.TEXT) : value)
                .toList();
    }

    private static Evaluator join(Evaluator separator, List<Evaluator> parts) {
        return row -> {
            var between = (String) separator.evaluate(row);
            var texts = new ArrayList<String>(parts.size());
            long length = 0;
            for (Evaluator part : parts) {
                Object value = part.evaluate(row);
                if (value != null) {
                    texts.add(ValueText.format(value));
                    length += between == null ? 0 : texts.getLast().length() + between.length();
                    Supervision.reserveText(texts.getLast().length());
                }
            }
            Texts.requireLength(length);
            return between == null ? null : String.join(between, texts);
        };
    }
}
