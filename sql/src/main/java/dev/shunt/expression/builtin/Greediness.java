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

    /** An alternation of single characters, as in {@code (.|\n)}, does not count: it has no choice of length. */
    static boolean hasGreedyPart(String source) {
        var outline = new StringBuilder();
        for (MatchResult token : tokensOf(source)) {
            outline.append(
                    switch (token.group()) {
                        case "(", "(?:" -> '(';
                        case ")" -> ')';
                        case "|" -> '|';
                        case "^", "$", "\\y" -> '^';
                        default -> ofToken(token) == GREEDY ? '*' : 'x';
                    });
        }
        String rest = outline.toString().replaceAll("\\(x(?:\\|x)++\\)", "x");
        return rest.contains("*") || rest.contains("|");
    }

    static Greediness ofFirstQuantifier(String source) {
        return tokensOf(source).stream().map(Greediness::ofToken).reduce(NONE, Greediness::orElse);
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
