package dev.shunt.sql.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The name that PostgreSQL makes of what was written. */
final class Identifiers {
    private static final int MAX_BYTES = 63;

    private Identifiers() {}

    /** Only ASCII letters are folded. */
    static String ofWord(String word) {
        char[] letters = word.toCharArray();
        for (int i = 0; i < letters.length; i++) {
            if (letters[i] >= 'A' && letters[i] <= 'Z') {
                letters[i] = Character.toLowerCase(letters[i]);
            }
        }
        return truncate(new String(letters));
    }

    static String ofQuoted(String body) {
        return truncate(body.replace("\"\"", "\""));
    }

    private static String truncate(String name) {
        String kept = name.substring(0, Math.min(name.length(), MAX_BYTES + 1));
        while (kept.length() > MAX_BYTES / 3 && kept.getBytes(UTF_8).length > MAX_BYTES) {
            kept = kept.substring(0, kept.offsetByCodePoints(kept.length(), -1));
        }
        return kept;
    }
}
