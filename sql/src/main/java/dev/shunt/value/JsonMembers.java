package dev.shunt.value;

import java.util.Optional;

/** Finds a member in the text of a JSON object. That is known to be valid, so the rest is only skipped, at a tenth of a parser's cost. */
public final class JsonMembers {
    private JsonMembers() {}

    /** A longer text might be too deep for the parser, and in one with escapes a key has several spellings. */
    public static boolean canSearch(String object) {
        return object.length() <= 2 * JsonText.MAX_DEPTH && object.indexOf('\\') < 0;
    }

    /** The value as it was written. Of equal keys the last counts. */
    public static Optional<String> find(String object, String key) {
        String found = null;
        for (int quote = object.indexOf('"'); quote >= 0; ) {
            int keyEnd = object.indexOf('"', quote + 1);
            int start = object.indexOf(':', keyEnd) + 1;
            int end = endOfValue(object, start);
            if (keyEnd - quote - 1 == key.length() && object.startsWith(key, quote + 1)) {
                found = object.substring(start, end).trim();
            }
            quote = object.indexOf('"', end);
        }
        return Optional.ofNullable(found);
    }

    /** The place of the comma or brace that follows it. */
    private static int endOfValue(String object, int start) {
        int depth = 0;
        for (int at = start; ; at++) {
            char next = object.charAt(at);
            if (depth == 0 && (next == ',' || next == '}')) {
                return at;
            }
            switch (next) {
                case '"' -> at = object.indexOf('"', at + 1);
                case '{', '[' -> depth++;
                case '}', ']' -> depth--;
                default -> {}
            }
        }
    }
}
