package dev.shunt.expression.builtin;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Whether PostgreSQL takes the longest match of a regular expression, or the shortest. */
enum Greediness {
    NONE,
    GREEDY,
    LAZY;

    /** An alternation, a quantifier with the question mark that makes it lazy, or something else to step over. */
    static final Pattern TOKEN = Pattern.compile(
            "\\\\.|\\(\\?:|\\[\\^?+]?+(?:\\[:[a-z]+:]|\\\\.|[^]])*+]|\\{\\d+}\\??|(?<quantifier>[*+?|]|\\{\\d+,\\d*})(?<lazy>\\?)?|.",
            Pattern.DOTALL);

    static Greediness of(String source) {
        return ofGroup(new ArrayDeque<>(tokensOf(source)));
    }

    /** If not, and it is lazy, the first match that RE2 finds is the shortest. */
    static boolean hasLazyPartAndAnother(String source) {
        List<Greediness> parts = inOrderOfText(source);
        return parts.size() > 1 && parts.contains(LAZY);
    }

    /** Those of all quantifiers and alternations. */
    private static List<Greediness> inOrderOfText(String source) {
        return tokensOf(source).stream()
                .map(token -> token.group().endsWith("}?") ? LAZY : ofToken(token))
                .filter(part -> part != NONE)
                .toList();
    }

    private static List<MatchResult> tokensOf(String source) {
        return TOKEN.matcher(source).results().toList();
    }

    /** Alternatives are greedy. Otherwise the first atom that has a preference decides, and its quantifier goes before its contents. */
    private static Greediness ofGroup(Deque<MatchResult> tokens) {
        Greediness whole = NONE;
        while (!tokens.isEmpty()) {
            String token = tokens.pop().group();
            if (token.equals(")")) {
                break;
            } else if (token.equals("|")) {
                whole = GREEDY;
            } else {
                Greediness contents = token.startsWith("(") ? ofGroup(tokens) : NONE;
                whole = whole.orElse(tokens.isEmpty() ? NONE : ofToken(tokens.peek()))
                        .orElse(contents);
            }
        }
        return whole;
    }

    private static Greediness ofToken(MatchResult token) {
        return token.group("quantifier") == null ? NONE : token.group("lazy") == null ? GREEDY : LAZY;
    }

    private Greediness orElse(Greediness other) {
        return this == NONE ? other : this;
    }
}
