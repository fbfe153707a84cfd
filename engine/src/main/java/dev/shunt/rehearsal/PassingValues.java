package dev.shunt.rehearsal;

import dev.shunt.expression.Evaluator;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.query.operator.Interrupts;
import dev.shunt.sql.decorrelate.Relations;
import dev.shunt.value.Type;
import dev.shunt.value.ValueText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Looks for values that pass a column's filters where the usual ones do not, as a view that stays empty shows nothing. It
 * guesses from the filters' constants, and tries each guess. Where a hash hides the way, it counts upwards.
 */
final class PassingValues {
    private static final int MOST_CONSTANTS = 8;
    private static final int LONGEST_TEXT = 100;

    /** So that the rows that pass do not all have one value. */
    private static final int VALUES_WANTED = 3;

    /** Enough for a sample of one row in 65,536, as four hexadecimal digits of a hash make it. */
    private static final int MOST_COUNTED = 250_000;

    private PassingValues() {}

    /** Values that pass some filters together which hardly any of those {@code known} does. */
    static List<Object> beyond(
            List<Object> known, List<Evaluator> tests, Collection<Expression> filters, Type type, ValueMix mix) {
        var outcomes = new ArrayList<BitSet>();
        known.forEach(value -> outcomes.add(passedBy(value, tests)));
        if (outcomes.stream().anyMatch(passed -> passed.cardinality() == tests.size())) {
            return List.of();
        }
        var found = new ArrayList<Object>();
        var usual = List.copyOf(outcomes);
        outcomes.clear();
        for (String guess : guesses(filters)) {
            ValueMix.parse(guess, type).filter(mix::allows).ifPresent(value -> {
                BitSet passed = passedBy(value, tests);
                if (covering(usual, passed) == 0 && covering(outcomes, passed) < VALUES_WANTED) {
                    outcomes.add(passed);
                    found.add(value);
                }
            });
        }
        var failed = new ArrayList<Evaluator>();
        for (int i = 0; i < tests.size(); i++) {
            int test = i;
            if (Stream.concat(usual.stream(), outcomes.stream()).noneMatch(passed -> passed.get(test))) {
                failed.add(tests.get(i));
            }
        }
        if (!failed.isEmpty() && filters.stream().anyMatch(PassingValues::hashes)) {
            counted(failed, type).ifPresent(found::add);
        }
        return found;
    }

    static boolean hashes(Expression filter) {
        return filter instanceof Expression.Call call
                && (call.function() == Function.MD5 || call.arguments().stream().anyMatch(PassingValues::hashes));
    }

    /** The first number, as a value of the type, that passes one of the tests. */
    private static Optional<Object> counted(List<Evaluator> tests, Type type) {
        for (int number = 1; number <= MOST_COUNTED; number++) {
            Interrupts.check();
            String digits = Integer.toString(number);
            Optional<Object> value = ValueMix.parse(
                    type.kind() == Type.Kind.UUID ? "0".repeat(32 - digits.length()) + digits : digits, type);
            if (value.isEmpty() || !passedBy(value.get(), tests).isEmpty()) {
                return value;
            }
        }
        return Optional.empty();
    }

    private static BitSet passedBy(Object value, List<Evaluator> tests) {
        var passed = new BitSet();
        for (int i = 0; i < tests.size(); i++) {
            passed.set(i, tests.get(i).test(new Object[] {value}));
        }
        return passed;
    }

    private static long covering(List<BitSet> outcomes, BitSet passed) {
        return outcomes.stream()
                .filter(outcome -> passed.stream().allMatch(outcome::get))
                .count();
    }

    private static Set<String> guesses(Collection<Expression> filters) {
        var guesses = new LinkedHashSet<String>();
        List<Object> constants = filters.stream()
                .flatMap(Relations::leaves)
                .flatMap(leaf -> leaf instanceof Expression.Constant constant
                        ? Stream.ofNullable(constant.value())
                        : Stream.empty())
                .filter(value -> ValueText.format(value).length() <= LONGEST_TEXT)
                .distinct()
                .limit(MOST_CONSTANTS)
                .toList();
        for (Object constant : constants) {
            guesses.addAll(from(constant));
            constants.forEach(other -> guesses.addAll(from(constant, other)));
        }
        return guesses;
    }

    /** It may be a pattern, a part of a text, the key of an object, an element, a length or a field of a date. */
    private static List<String> from(Object constant) {
        String text = ValueText.format(constant);
        var guesses = new ArrayList<>(List.of(text, "{%s}".formatted(text), "{\"%s\": 1}".formatted(text)));
        for (int variant = 0; variant < 2 * VALUES_WANTED; variant++) {
            guesses.add("a".repeat(variant) + text);
            guesses.add(text + "a".repeat(variant));
            if (constant instanceof String pattern) {
                guesses.add(PatternExample.of(pattern, variant));
            }
        }
        if (constant instanceof Long length && length > 0 && length <= LONGEST_TEXT) {
            Stream.of("1", "2", "a").forEach(letter -> guesses.add(letter.repeat(length.intValue())));
            guesses.add("1".repeat(length.intValue() + 1));
        }
        guesses.addAll(List.of(text + "-01-15", "2024-%s-15".formatted(text), "2024-01-15 %s:00".formatted(text)));
        return guesses;
    }

    private static List<String> from(Object first, Object second) {
        String left = ValueText.format(first);
        String right = ValueText.format(second);
        var guesses =
                new ArrayList<>(List.of(left + right, "a" + left + right, "{\"%s\": \"%s\"}".formatted(left, right)));
        if (isExact(first) && isExact(second)) {
            var a = new BigDecimal(left);
            var b = new BigDecimal(right);
            BigDecimal quotient = b.signum() == 0 ? a : a.divide(b, 0, RoundingMode.DOWN);
            Stream.of(a.add(b), a.subtract(b), a.multiply(b), quotient, quotient.add(BigDecimal.ONE))
                    .forEach(number -> guesses.add(number.toPlainString()));
        }
        return guesses;
    }

    private static boolean isExact(Object value) {
        return value instanceof Long || value instanceof BigDecimal;
    }
}
