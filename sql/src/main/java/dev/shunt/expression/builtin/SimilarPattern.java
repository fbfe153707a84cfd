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
        // Brackets nest, as in [[:alpha:]_], and one that comes first among the members is itself a member.
        int depth = 0;
        int firstMember = -1;
        for (String next : pattern.codePoints().mapToObj(Character::toString).toList()) {
            if (escaped) {
                out.append(next.equals("\"") && depth == 0 ? "" : "\\" + next);
            } else if (!next.equals(escape)) {
                boolean first = out.length() == firstMember;
                boolean negates = first && next.equals("^") && out.charAt(firstMember - 1) == '[';
                out.append(depth > 0 ? (next.equals("\\") ? "\\\\" : next) : translate(next));
                if (negates || (depth == 0 && next.equals("["))) {
                    firstMember = out.length();
                }
                depth += next.equals("[") ? 1 : next.equals("]") && depth > 0 && !first ? -1 : 0;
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
