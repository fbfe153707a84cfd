package dev.shunt.expression.builtin;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;

/**
 * The part of PostgreSQL's regular expressions that means the same in RE2; the rest is refused. RE2 takes linear time
 * and no stack, so a row cannot stall a shard, or fail on one node and pass on another.
 */
public final class RegularExpression {
    /** Escapes, groups and bracket items that RE2 lacks or reads in another way. */
    private static final Pattern FOREIGN =
            Pattern.compile("\\\\[^dDsSwWnrtf[:punct:] ]|\\(\\?[^:]|\\[[.=]|\\[:[<>]:\\]|^\\*\\*\\*");

    private final Pattern pattern;

    public RegularExpression(String source, boolean ignoreCase) {
        RegularExpressionSize.check(source);
        // RE2 knows the case of every letter, and the C locale only that of ASCII.
        boolean foldsTooMuch = ignoreCase && source.chars().anyMatch(character -> character > Byte.MAX_VALUE);
        if (foldsTooMuch || FOREIGN.matcher(source.replace("\\\\", "_")).find()) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "the regular expression \"" + source + "\" is not supported");
        }
        try {
            pattern = Pattern.compile(source, Pattern.DOTALL | (ignoreCase ? Pattern.CASE_INSENSITIVE : 0));
        } catch (PatternSyntaxException invalid) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + invalid.getDescription());
        }
    }

    public boolean occursIn(String text) {
        return pattern.matcher(text.length() < Supervision.LARGE_CHARACTERS ? text : new Cancellable(text))
                .find();
    }

    /** Linear time is still long for a large text and a large pattern. */
    private record Cancellable(String text) implements CharSequence {
        @Override
        public char charAt(int index) {
            Supervision.check();
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
