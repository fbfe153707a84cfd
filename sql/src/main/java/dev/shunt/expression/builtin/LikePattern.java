package dev.shunt.expression.builtin;

import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A LIKE pattern whose escape character is the backslash. Matching needs no recursion and no memory. */
public final class LikePattern {
    private static final int ANY_TEXT = -1;
    private static final int ANY_CHARACTER = -2;
    private static final int DANGLING_ESCAPE = -3;

    /** An int in each of the copies that parsing makes. */
    private static final long BYTES_PER_CHARACTER = 16;

    /** Code points, and the constants above. */
    private final int[] elements;

    /** Null unless the pattern is short, and has no other wildcard than %. */
    private final Pieces pieces;

    /** What lies before, between and after the %s. */
    public record Pieces(List<String> all) {
        /** Whether the text between two places matches. */
        public boolean match(String text, int from, int until) {
            String first = all.getFirst();
            String last = all.getLast();
            if (all.size() == 1) {
                return until - from == first.length() && text.startsWith(first, from);
            }
            int at = from + first.length();
            int end = until - last.length();
            if (at > end || !text.startsWith(first, from) || !text.startsWith(last, end)) {
                return false;
            }
            for (int piece = 1; piece < all.size() - 1; piece++) {
                int found = text.indexOf(all.get(piece), at, end);
                if (found < 0) {
                    return false;
                }
                at = found + all.get(piece).length();
            }
            return true;
        }
    }

    public LikePattern(String pattern) {
        int[] characters = charactersOf(pattern);
        IntStream.Builder parsed = IntStream.builder();
        for (int i = 0; i < characters.length; i++) {
            parsed.add(
                    switch (characters[i]) {
                        case '%' -> ANY_TEXT;
                        case '_' -> ANY_CHARACTER;
                        case '\\' -> ++i < characters.length ? characters[i] : DANGLING_ESCAPE;
                        default -> characters[i];
                    });
        }
        elements = parsed.build().toArray();
        pieces = elements.length < Texts.LONG_SEARCH && Arrays.stream(elements).allMatch(each -> each >= ANY_TEXT)
                ? piecesOf(elements)
                : null;
    }

    private static Pieces piecesOf(int[] elements) {
        var all = new ArrayList<String>();
        for (int start = 0, at = 0; at <= elements.length; at++) {
            if (at == elements.length || elements[at] == ANY_TEXT) {
                all.add(new String(elements, start, at - start));
                start = at + 1;
            }
        }
        return new Pieces(all);
    }

    public Optional<Pieces> pieces() {
        return Optional.ofNullable(pieces);
    }

    private static int[] charactersOf(String pattern) {
        if (pattern.length() >= Supervision.LARGE_CHARACTERS) {
            Supervision.reserve(BYTES_PER_CHARACTER * pattern.length());
        }
        return pattern.codePoints().toArray();
    }

    /** Rewrites a pattern that has another escape character, or none. */
    public static String withBackslash(String pattern, String escape) {
        if (Texts.length(escape) > 1) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
        }
        var out = new StringBuilder();
        boolean escaped = false;
        for (int character : charactersOf(pattern)) {
            boolean escapes = !escaped && escape.indexOf(character) == 0;
            if (escapes || (character == '\\' && !escaped)) {
                out.append('\\');
            }
            if (!escapes) {
                out.appendCodePoint(character);
            }
            escaped = escapes;
        }
        return out.toString();
    }

    public static Predicate<String> ignoringCase(String pattern) {
        var lower = new LikePattern(Texts.lower(pattern));
        return text -> lower.matches(Texts.lower(text));
    }

    /** After a mismatch only the latest % needs to take more, as it can absorb whatever an earlier one could. */
    public boolean matches(String text) {
        if (pieces != null) {
            return pieces.match(text, 0, text.length());
        }
        int next = 0;
        int position = 0;
        int afterWildcard = -1;
        int wildcardEnd = 0;
        while (position < text.length()) {
            int character = text.codePointAt(position);
            boolean more = next < elements.length;
            if (more && elements[next] == ANY_TEXT) {
                afterWildcard = ++next;
                wildcardEnd = position;
            } else if (more && (elements[next] == character || elements[next] == ANY_CHARACTER)) {
                next++;
                position += Character.charCount(character);
            } else if (more && elements[next] == DANGLING_ESCAPE) {
                throw new SqlException(
                        SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
            } else if (afterWildcard < 0) {
                return false;
            } else {
                if (elements.length >= Texts.LONG_SEARCH) {
                    Supervision.check();
                }
                wildcardEnd += Character.charCount(text.codePointAt(wildcardEnd));
                position = wildcardEnd;
                next = afterWildcard;
            }
        }
        while (next < elements.length && elements[next] == ANY_TEXT) {
            next++;
        }
        return next == elements.length;
    }
}
