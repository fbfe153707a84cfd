package dev.shunt.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.expression.Expression.Call;
import dev.shunt.expression.Expression.Column;
import dev.shunt.expression.Expression.Constant;
import dev.shunt.expression.logic.Facts;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.SqlException;
import dev.shunt.value.Supervision;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view has no check for a call that the planner takes to be safe, so such a call must never turn a failure into NULL. */
class UnwatchedCallsTest {
    private static final int DRAWS = 400;

    /** SQL cannot call these, and the planner gives them only some values. */
    private static final List<Function> INTERNAL = List.of(
            Function.CLOCK,
            Function.HOME,
            Function.CLAMP,
            Function.SQRT_AT_SCALE,
            Function.SERIES_VALUE,
            Function.JSON_OF_PARTS);

    private static final List<String> TEXTS = List.of(
            "",
            "0",
            "1",
            "-1",
            "t",
            "a",
            "\\",
            "(",
            "32767",
            "2147483647",
            "-2147483648",
            "9223372036854775807",
            "-9223372036854775808",
            "1e308",
            "5e-324",
            "NaN",
            "-Infinity",
            "4714-11-24 00:00 BC",
            "4713-01-01 00:00 BC",
            "294246-12-31 23:59:59.999999",
            "294246-12-31 00:00",
            "24:00",
            "178956970 years 2147483647 days 2562047788:00:54.775807",
            "-178956970 years -2147483647 days -2562047788:00:54.775807",
            "millennium",
            "week",
            "epoch",
            "YYYY J",
            "Asia/Tokyo",
            "America/Lima",
            "\"\\u0000\"",
            "{\"a\": \"\\u0000\"}",
            "[\"\\ud800\", 1]",
            "{}",
            "{a}",
            "{0,NULL}",
            "0".repeat(32));

    private final Random random = new Random(1);
    private final Map<Kind, List<Object>> values = new TreeMap<>();
    private final Map<String, String> swallowed = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/Santiago"})
    void noExtremeValueFailsACallThatIsTakenToBeSafe(String zone) {
        var typing = new Typing(Zone.named(zone));
        for (Function function : Function.values()) {
            for (FunctionDescriptor.Overload overload : function.descriptor().overloads()) {
                if (!INTERNAL.contains(function) && !function.comparison()) {
                    draw(overload.signature().parameters(), arguments -> typing.call(function, arguments));
                }
            }
        }
        for (Kind from : Kind.values()) {
            for (Kind to : Kind.values()) {
                if (!from.isArray() && !to.isArray() && to != Kind.UNKNOWN) {
                    draw(List.of(from), arguments -> typing.cast(arguments.getFirst(), Type.of(to)));
                }
            }
        }
        for (Kind time : List.of(Kind.TIME, Kind.TIMESTAMP, Kind.TIMESTAMPTZ, Kind.INTERVAL)) {
            draw(List.of(time), arguments -> typing.cast(arguments.getFirst(), new Type(time, 0, Type.UNCONSTRAINED)));
        }

        assertThat(swallowed).isEmpty();
    }

    @Test
    void aResultThatIsTooLargeStopsLenientEvaluation() {
        var typing = new Typing(Zone.UTC);
        Object[] row = {"x".repeat(9_000_000), new ArrayValue(Collections.nCopies(9_000_000, "x"))};
        var text = new Column(0, Type.TEXT);
        var array = new Column(1, Type.TEXT.array());
        Expression pair = typing.call(Function.ARRAY, text, text);

        for (Expression call : List.of(
                typing.call(Function.CONCATENATE, text, text),
                typing.call(Function.CONCAT, text, text),
                typing.call(Function.CONCAT_WS, text(","), text, text),
                typing.call(Function.ARRAY_TO_STRING, pair, text(",")),
                typing.call(Function.REGEXP_REPLACE, text, text("^x*"), text("\\&\\&")),
                typing.call(Function.ARRAY_CAT, array, array))) {
            assertThatThrownBy(() -> Evaluator.lenient(call).evaluate(row), "%s", call)
                    .isInstanceOf(Supervision.Abort.class);
        }
    }

    private static Expression text(String text) {
        return new Constant(text, Type.TEXT);
    }

    /** One argument is a column, and each of the others may be a constant. */
    private void draw(List<Kind> kinds, java.util.function.Function<List<Expression>, Expression> typed) {
        if (kinds.isEmpty() || kinds.stream().anyMatch(kind -> valuesOf(kind).isEmpty())) {
            return;
        }
        for (int draw = 0; draw < (kinds.size() == 1 ? DRAWS / 8 : DRAWS); draw++) {
            Object[] row = kinds.stream()
                    .map(this::valuesOf)
                    .map(all -> all.get(random.nextInt(all.size())))
                    .toArray();
            int column = random.nextInt(row.length);
            List<Expression> arguments = IntStream.range(0, row.length)
                    .<Expression>mapToObj(i -> i == column || random.nextBoolean()
                            ? new Column(i, Type.of(kinds.get(i)))
                            : new Constant(row[i], Type.of(kinds.get(i))))
                    .toList();
            attempt(() -> typed.apply(arguments)).forEach(expression -> check(expression, row));
        }
    }

    private void check(Expression expression, Object[] row) {
        if (!(expression instanceof Call call) || Facts.canFail(call)) {
            return;
        }
        try {
            Evaluator.strict(call).evaluate(row);
        } catch (SqlException failure) {
            swallowed.putIfAbsent(
                    call.function() + " " + call.type().sqlName() + " of "
                            + call.arguments().stream()
                                    .map(a -> a.type().sqlName())
                                    .toList(),
                    Stream.of(row).map(ValueText::format).toList() + ": " + failure.getMessage());
        }
    }

    private List<Object> valuesOf(Kind kind) {
        return values.computeIfAbsent(kind, _ -> {
            var parsed = new ArrayList<Object>();
            TEXTS.forEach(
                    text -> attempt(() -> ValueText.parse(text, Type.of(kind))).forEach(parsed::add));
            return parsed;
        });
    }

    private static <T> Stream<T> attempt(Supplier<T> step) {
        try {
            return Stream.of(step.get());
        } catch (SqlException refused) {
            return Stream.empty();
        }
    }
}
