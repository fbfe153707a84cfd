package dev.shunt.expression;

import dev.shunt.expression.builtin.LikePattern;
import dev.shunt.expression.builtin.Texts;
import dev.shunt.value.LongForm;
import dev.shunt.value.vector.Utf8Search;
import dev.shunt.value.vector.Utf8Vector;
import dev.shunt.value.vector.Vector;
import dev.shunt.value.vector.Vectors;
import java.util.Optional;

/** The functions that URLs and user agents are taken apart with, for batches of short texts. All arguments but the first must be constants. */
final class SearchKernels {
    private SearchKernels() {}

    static Kernel like(KernelOperands o) {
        boolean ignoresCase = o.call().function() == Function.ILIKE;
        LikePattern.Pieces pieces = constantText(o, 1)
                .map(pattern -> ignoresCase ? Texts.lower(pattern) : pattern)
                .flatMap(pattern -> new LikePattern(pattern).pieces())
                .orElse(null);
        if (pieces == null) {
            return null;
        }
        Kernel operand = o.get(0);
        Kernel text = !ignoresCase
                ? operand
                : batch -> operand.apply(batch) instanceof Utf8Vector all
                                && Vectors.trimmed(all, batch.size()) instanceof Utf8Vector own
                        ? own.withOtherCase('A')
                        : null;
        return over(
                text,
                texts -> texts.measured(
                        LongForm.BOOLEAN, (bytes, from, until) -> pieces.match(bytes, from, until) ? 1 : 0));
    }

    static Kernel position(KernelOperands o) {
        return constantText(o, 1)
                .map(sought -> over(
                        o.get(0),
                        texts -> texts.measured(LongForm.INTEGER, (bytes, from, until) -> {
                            int at = bytes.indexOf(sought, from, until);
                            return at < 0 ? 0 : Utf8Search.characters(bytes, from, at) + 1;
                        })))
                .orElse(null);
    }

    static Kernel length(KernelOperands o) {
        return over(o.get(0), texts -> texts.measured(LongForm.INTEGER, Utf8Search::characters));
    }

    /** Only for a part that is counted from the start. */
    static Kernel splitPart(KernelOperands o) {
        String delimiter = constantText(o, 1).orElse("");
        if (delimiter.isEmpty() || !(o.constant(2) instanceof Long number) || number < 1) {
            return null;
        }
        return over(
                o.get(0),
                texts -> texts.parts((bytes, from, until) -> {
                    int start = from;
                    int end = bytes.indexOf(delimiter, start, until);
                    for (long part = 1; part < number; part++) {
                        if (end < 0) {
                            return Utf8Search.part(from, from);
                        }
                        start = end + delimiter.length();
                        end = bytes.indexOf(delimiter, start, until);
                    }
                    return Utf8Search.part(start, end < 0 ? until : end);
                }));
    }

    /** Only of characters of one byte. */
    static Kernel trim(KernelOperands o) {
        String unwanted = o.count() == 1 ? " " : constantText(o, 1).orElse(null);
        if (unwanted == null || unwanted.chars().anyMatch(each -> each > Byte.MAX_VALUE)) {
            return null;
        }
        boolean atStart = o.call().function() != Function.RTRIM;
        boolean atEnd = o.call().function() != Function.LTRIM;
        return over(
                o.get(0),
                texts -> texts.parts((bytes, from, until) -> {
                    int start = from;
                    int end = until;
                    while (atStart && start < end && unwanted.indexOf(bytes.charAt(start)) >= 0) {
                        start++;
                    }
                    while (atEnd && start < end && unwanted.indexOf(bytes.charAt(end - 1)) >= 0) {
                        end--;
                    }
                    return Utf8Search.part(start, end);
                }));
    }

    static Kernel replace(KernelOperands o) {
        String sought = constantText(o, 1).orElse("");
        return constantText(o, 2)
                .filter(_ -> !sought.isEmpty())
                .map(replacement -> over(o.get(0), texts -> texts.replaced(sought, replacement)))
                .orElse(null);
    }

    static Kernel substring(KernelOperands o) {
        Object length = o.count() > 2 ? o.constant(2) : (Object) (long) Integer.MAX_VALUE;
        return o.constant(1) instanceof Long start && start >= 1 && length instanceof Long count && count >= 0
                ? characters(o.get(0), start - 1, count)
                : null;
    }

    static Kernel left(KernelOperands o) {
        return o.constant(1) instanceof Long count && count >= 0 ? characters(o.get(0), 0, count) : null;
    }

    private static Kernel characters(Kernel text, long skipped, long count) {
        return over(
                text,
                texts -> texts.parts((bytes, from, until) -> {
                    int start = Utf8Search.skip(bytes, from, until, skipped);
                    return Utf8Search.part(start, Utf8Search.skip(bytes, start, until, count));
                }));
    }

    private static Optional<String> constantText(KernelOperands o, int argument) {
        return o.constant(argument) instanceof String text && text.length() < Texts.LONG_SEARCH
                ? Optional.of(Utf8Search.spelled(text))
                : Optional.empty();
    }

    private static Kernel over(Kernel text, java.util.function.Function<Utf8Search, Vector> search) {
        return batch -> text.apply(batch) instanceof Utf8Vector texts
                ? search.apply(new Utf8Search(texts, batch.size()))
                : null;
    }
}
