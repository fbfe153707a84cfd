package dev.shunt.value;

import java.util.List;
import java.util.stream.Stream;

/** What {@link List} lacks. */
public final class Lists {
    private Lists() {}

    /** The result cannot be changed, and may hold nulls. */
    public static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
        return Stream.<T>concat(first.stream(), second.stream()).toList();
    }
}
