package dev.shunt.sql.bind;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.IntStream;

/** Guesses what a mistyped name was meant to be. */
public final class Suggestions {
    private static final int MAX_EDITS = 3;

    private Suggestions() {}

    /** The end of an error message, or nothing if no name is near. */
    public static String hint(String name, Collection<String> known) {
        int allowed = Math.min(MAX_EDITS, name.length() / 2);
        return known.stream()
                .filter(candidate -> edits(name, candidate) <= allowed)
                .min(Comparator.<String>comparingInt(candidate -> edits(name, candidate))
                        .thenComparing(Comparator.naturalOrder()))
                .map(nearest -> "; did you mean \"" + nearest + "\"?")
                .orElse("");
    }

    /** Levenshtein's distance, ignoring case. */
    private static int edits(String first, String second) {
        String from = first.toLowerCase(Locale.ROOT);
        String to = second.toLowerCase(Locale.ROOT);
        int[] previous = IntStream.rangeClosed(0, to.length()).toArray();
        for (int row = 1; row <= from.length(); row++) {
            var current = new int[previous.length];
            current[0] = row;
            for (int column = 1; column < current.length; column++) {
                int replacing = previous[column - 1] + (from.charAt(row - 1) == to.charAt(column - 1) ? 0 : 1);
                current[column] = Math.min(replacing, Math.min(previous[column], current[column - 1]) + 1);
            }
            previous = current;
        }
        return previous[to.length()];
    }
}
