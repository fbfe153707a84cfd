package dev.shunt.expression.builtin;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;

/** The patterns of SIMILAR TO. */
public final class SimilarPattern {
    private SimilarPattern() {}

    /** One that matches the same whole texts. An empty escape means that there is none. */
    public static String toRegularExpression(String pattern, String escape) {
        if (Texts.length(escape) > 1) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
        }
        var out = new StringBuilder("^(?:");
        boolean escaped = false;
        boolean inClass = false;
        for (String next : pattern.codePoints().mapToObj(Character::toString).toList()) {
            if (escaped) {
                out.append(next.equals("\"") && !inClass ? "" : "\\" + next);
            } else if (!next.equals(escape)) {
                out.append(inClass ? (next.equals("\\") ? "\\\\" : next) : translate(next));
                inClass = inClass ? !next.equals("]") : next.equals("[");
            }
            escaped = !escaped && next.equals(escape);
        }
        return out + ")$";
    }

    private static String translate(String character) {
        return switch (character) {
            case "%" -> ".*";
            case "_" -> ".";
            case "(" -> "(?:";
            case "\\", ".", "^", "$" -> "\\" + character;
            default -> character;
        };
    }
}
