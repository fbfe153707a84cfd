package dev.shunt.differential.model;

import java.util.ArrayList;
import java.util.List;

/** Changed copies of lists. */
final class Lists {
    private Lists() {}

    static <T> List<T> plus(List<T> list, T item) {
        return joined(list, List.of(item));
    }

    static <T> List<T> joined(List<T> first, List<T> second) {
        var copy = new ArrayList<>(first);
        copy.addAll(second);
        return copy;
    }

    static <T> List<T> minus(List<T> list, T item) {
        var copy = new ArrayList<>(list);
        copy.remove(item);
        return copy;
    }

    static <T> List<T> replaced(List<T> list, int position, T item) {
        var copy = new ArrayList<>(list);
        copy.set(position, item);
        return copy;
    }
}
