package dev.shunt.expression.builtin;

import dev.shunt.value.ArrayValue;
import dev.shunt.value.Lists;
import dev.shunt.value.LongNumbers;
import dev.shunt.value.PartCounter;
import dev.shunt.value.Supervision;
import dev.shunt.value.ValueText;
import dev.shunt.value.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Functions of arrays. Where PostgreSQL's takes NULL, so does the one here. */
public final class SqlArrays {
    private SqlArrays() {}

    public static ArrayValue single(Object element) {
        return new ArrayValue(Collections.singletonList(element));
    }

    public static ArrayValue slice(ArrayValue array, long first, long last) {
        int from = Math.clamp(first - 1, 0, array.size());
        return new ArrayValue(array.elements().subList(from, Math.clamp(last, from, array.size())));
    }

    public static ArrayValue concatenate(ArrayValue first, ArrayValue second) {
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        Texts.requireLength((long) first.size() + second.size());
        return new ArrayValue(Lists.concatenate(first.elements(), second.elements()));
    }

    public static ArrayValue remove(ArrayValue array, Object unwanted) {
        return array == null
                ? null
                : ArrayValue.of(array.elements().stream().filter(element -> !same(element, unwanted)));
    }

    public static Long position(ArrayValue array, Object sought) {
        Supervision.check();
        for (int index = 0; array != null && index < array.size(); index++) {
            if (same(array.elements().get(index), sought)) {
                return index + 1L;
            }
        }
        return null;
    }

    public static boolean contains(ArrayValue whole, ArrayValue part) {
        return part.elements().stream().allMatch(element -> element != null && position(whole, element) != null);
    }

    public static boolean overlap(ArrayValue first, ArrayValue second) {
        return second.elements().stream().anyMatch(element -> element != null && position(first, element) != null);
    }

    /** NULLs are left out, unless there is a text for them. */
    public static String join(ArrayValue array, String separator, String forNull) {
        if (array == null || separator == null) {
            return null;
        }
        LongNumbers.reserveToPrint(array);
        List<String> texts = array.elements().stream()
                .map(element -> element == null ? forNull : ValueText.format(element))
                .filter(Objects::nonNull)
                .toList();
        Texts.requireLength(texts.stream()
                .mapToLong(text -> (long) text.length() + separator.length())
                .sum());
        return String.join(separator, texts);
    }

    /** Without a separator, each character is an element. */
    public static ArrayValue split(String text, String separator, String forNull) {
        if (text == null || text.isEmpty()) {
            return text == null ? null : ArrayValue.EMPTY;
        }
        var parts = new ArrayList<>();
        var counter = new PartCounter();
        for (int start = 0; start < text.length() + (separator == null ? 0 : 1); ) {
            counter.count();
            int found = separator == null
                    ? text.offsetByCodePoints(start, 1)
                    : separator.isEmpty() ? -1 : text.indexOf(separator, start);
            String part = text.substring(start, found < 0 ? text.length() : found);
            parts.add(part.equals(forNull) ? null : part);
            start = found < 0 ? text.length() + 1 : found + (separator == null ? 0 : separator.length());
        }
        return new ArrayValue(parts);
    }

    private static boolean same(Object first, Object second) {
        return first == null ? second == null : second != null && Values.compare(first, second) == 0;
    }
}
