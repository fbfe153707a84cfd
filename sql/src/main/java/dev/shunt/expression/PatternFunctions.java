package dev.shunt.expression;

import static dev.shunt.expression.FunctionDescriptor.function;
import static dev.shunt.expression.FunctionDescriptor.operator;
import static dev.shunt.expression.FunctionDescriptor.unnamed;

import dev.shunt.expression.FunctionDescriptor.Implementation;
import dev.shunt.expression.builtin.RegularExpression;
import dev.shunt.value.PaddedText;
import dev.shunt.value.SqlException;
import java.util.function.Predicate;

/** The descriptors of LIKE and of regular expressions. The text is always the first argument, and the pattern the second. */
final class PatternFunctions {
    private PatternFunctions() {}

    static FunctionDescriptor like(
            String word, String symbol, java.util.function.Function<String, Predicate<String>> prepare) {
        return test(operator(word, symbol), prepare);
    }

    static FunctionDescriptor matches(String symbol, boolean ignoreCase) {
        return test(operator(symbol), pattern -> new RegularExpression(pattern, ignoreCase ? "i" : "")::occursIn)
                .neverFailsFor(0);
    }

    static FunctionDescriptor plain(
            FunctionDescriptor descriptor, String result, Operands.Binary<RegularExpression, String> operation) {
        return descriptor
                .takes("text, text -> " + result)
                .by(compile(2, (pattern, a) -> operation.apply(pattern, (String) a[0])))
                .neverFailsFor(0);
    }

    /** Flags may follow the other parameters. They must not ask for every match. */
    static FunctionDescriptor withFlags(
            String parameters, String result, Operands.Binary<RegularExpression, Object[]> operation) {
        return function()
                .takes("%s -> %s; %s, text -> %s".formatted(parameters, result, parameters, result))
                .by(compile(2, (pattern, a) -> operation.apply(pattern.requireSingle(), a)))
                .neverFailsFor(0);
    }

    static FunctionDescriptor allMatches() {
        return unnamed()
                .takes("text, text -> record; text, text, text -> record")
                .by(compile(2, (pattern, a) -> pattern.matches((String) a[0])))
                .neverFailsFor(0);
    }

    static FunctionDescriptor replace() {
        return function()
                .takes("text, text, text -> text; text, text, text, text -> text")
                .by(compile(3, (pattern, a) -> pattern.replace((String) a[0], (String) a[2])))
                .neverFailsFor(0);
    }

    /** A CHAR is matched with its padding. */
    private static FunctionDescriptor test(
            FunctionDescriptor descriptor, java.util.function.Function<String, Predicate<String>> prepare) {
        return descriptor
                .takes("text, text -> bool")
                .by(o -> o.<String>prepared(1, pattern -> prepare.apply(pattern)::test))
                .takes("bpchar, text -> bool")
                .by(o -> o.<PaddedText>prepared(1, pattern -> {
                    Predicate<String> test = prepare.apply(pattern);
                    return text -> test.test(text.padded());
                }));
    }

    /** The pattern is compiled once, if it and its flags are constants that are valid. */
    private static Implementation compile(int flagsPosition, Operands.Binary<RegularExpression, Object[]> operation) {
        return given -> {
            Operands o = given.withDefault(flagsPosition + 1, "");
            try {
                if (o.fixed(1).orElse(null) instanceof String source
                        && o.fixed(flagsPosition).orElse(null) instanceof String flags) {
                    var pattern = new RegularExpression(source, flags);
                    return o.many(a -> operation.apply(pattern, a));
                }
            } catch (SqlException _) {
                // It fails when, and if, a row reaches it.
            }
            return o.many(a -> operation.apply(new RegularExpression((String) a[1], (String) a[flagsPosition]), a));
        };
    }
}
