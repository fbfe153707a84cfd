package dev.shunt.expression.builtin;

import com.google.re2j.Matcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * A pattern's groups, as PostgreSQL fills them. In {@code ((a)|b)+} over {@code ab}, RE2 keeps the {@code a} of the first round, where PostgreSQL has only
 * the last round. So RE2 is also made to capture each group and alternative around such a group, and what lies outside one of those is dropped.
 */
final class Captures {
    private final StringBuilder pattern = new StringBuilder();

    /** By RE2's numbers, of which 0 is the whole match: the capture that lies directly around each. */
    private final List<Integer> enclosing = new ArrayList<>(List.of(0));

    /** RE2's numbers, by the user's. */
    private final List<Integer> numbers = new ArrayList<>(List.of(0));

    /** A group that is open, by the places of the token that began it and of the one that began its current alternative. */
    private record Open(int group, int alternative) {}

    /** The places of the tokens that begin a group, or an alternative, with a capturing group inside. */
    private record Holders(BitSet groups, BitSet alternatives, boolean anyIsRepeated) {}

    Captures(List<String> tokens) {
        Holders holders = holdersIn(tokens);
        if (!holders.anyIsRepeated) {
            holders.groups.clear();
            holders.alternatives.clear();
        }
        Deque<Open> open = new ArrayDeque<>();
        Deque<Integer> around = new ArrayDeque<>(List.of(0));
        for (int place = 0; place < tokens.size(); place++) {
            String token = tokens.get(place);
            if (token.startsWith("(")) {
                open.push(new Open(place, place));
                if (token.equals("(")) {
                    numbers.add(enclosing.size());
                }
                if (holders.groups.get(place)) {
                    around.push(capture(around.element()));
                } else if (token.equals("(")) {
                    capture(around.element());
                } else {
                    pattern.append(token);
                }
            } else if (open.isEmpty() || !(token.equals("|") || token.equals(")"))) {
                pattern.append(token);
            } else {
                Open ended = open.pop();
                if (holders.alternatives.get(ended.alternative)) {
                    around.pop();
                    pattern.append(')');
                }
                if (token.equals("|")) {
                    open.push(new Open(ended.group, place));
                } else if (holders.groups.get(ended.group)) {
                    around.pop();
                }
                pattern.append(token);
            }
            if (holders.alternatives.get(place)) {
                around.push(capture(around.element()));
            }
        }
    }

    static boolean includeOneInARepeat(List<String> tokens) {
        return holdersIn(tokens).anyIsRepeated;
    }

    private static Holders holdersIn(List<String> tokens) {
        var groups = new BitSet();
        var alternatives = new BitSet();
        boolean anyIsRepeated = false;
        Deque<Open> open = new ArrayDeque<>();
        for (int place = 0; place < tokens.size(); place++) {
            String token = tokens.get(place);
            if (token.equals("(")) {
                for (Open outer : open) {
                    groups.set(outer.group);
                    alternatives.set(outer.alternative);
                }
            }
            if (token.startsWith("(")) {
                open.push(new Open(place, place));
            } else if (token.equals("|") && !open.isEmpty()) {
                open.push(new Open(open.pop().group, place));
            } else if (token.equals(")") && !open.isEmpty()) {
                anyIsRepeated |= groups.get(open.pop().group)
                        && place + 1 < tokens.size()
                        && "*+{".indexOf(tokens.get(place + 1).charAt(0)) >= 0;
            }
        }
        return new Holders(groups, alternatives, anyIsRepeated);
    }

    private int capture(int within) {
        pattern.append('(');
        enclosing.add(within);
        return enclosing.size() - 1;
    }

    /** What RE2 is to compile. */
    String pattern() {
        return pattern.toString();
    }

    int count() {
        return numbers.size() - 1;
    }

    /** What one of the user's groups took of a match in the text, or null. */
    String taken(int group, Matcher match, String text) {
        int number = numbers.get(group);
        for (int inner = number; inner != 0; inner = enclosing.get(inner)) {
            if (match.start(inner) < match.start(enclosing.get(inner))) {
                return null;
            }
        }
        return text.substring(match.start(number), match.end(number));
    }
}
