package dev.shunt.expression.builtin;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.shunt.value.ArrayValue;
import dev.shunt.value.PartCounter;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The part of PostgreSQL's regular expressions that means the same in RE2; the rest is refused. RE2 takes no stack,
 * so a row cannot fail on one node and pass on another. One search takes linear time, but finding every match may not.
 */
public final class RegularExpression {
    /** Escapes, groups and bracket items that RE2 lacks or reads in another way. */
    private static final Pattern FOREIGN =
            Pattern.compile("\\\\[^dDsSwWnrtfy[:punct:] ]|\\(\\?[^:]|\\[[.=]|\\[:[<>]:\\]|^\\*\\*\\*");

    private static final java.util.regex.Pattern ESCAPE = java.util.regex.Pattern.compile("\\\\.");

    private static final java.util.regex.Pattern LEADING_ZEROS = java.util.regex.Pattern.compile("(?<=[{,])0+(?=\\d)");

    private static final String CONTROLS = "[:cntrl:]";

    private final String source;
    private final boolean global;
    private final boolean ignoreCase;
    private final long items;

    /** Null while {@link CompiledPatterns} has no room for them. */
    private volatile Programs programs;

    /** As {@link Matches} takes them. */
    private record Programs(Pattern pattern, Optional<Pattern> withNextCharacter, Captures captures) {}

    /** The flags may be {@code i} or {@code c}, to ignore case or not, and {@code g}, for every match. */
    public RegularExpression(String source, String flags) {
        items = RegularExpressionSize.check(source);
        if (!flags.matches("[bceimnpqstwxg]*")) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid regular expression option in \"" + flags + "\"");
        }
        this.source = source;
        this.global = flags.contains("g");
        this.ignoreCase = flags.lastIndexOf('i') > flags.lastIndexOf('c');
        // RE2 knows the case of every letter, and the C locale only that of ASCII.
        boolean foldsTooMuch = ignoreCase && source.chars().anyMatch(character -> character > Byte.MAX_VALUE);
        if (foldsTooMuch
                || !flags.matches("[cigst]*")
                || FOREIGN.matcher(source.replace("\\\\", "_")).find()) {
            throw unsupported();
        }
        compile();
    }

    /** Whether feature level 4 may have found other matches. */
    public static boolean wasMisread(String source) {
        return source.contains(CONTROLS)
                || source.contains("}?")
                || Greediness.hasLazyPartAndAnother(source)
                || LEADING_ZEROS.matcher(source).find()
                || Captures.includeOneInARepeat(tokensInRe2(source));
    }

    void forgetPrograms() {
        programs = null;
    }

    private Programs programs() {
        Programs known = programs;
        if (known != null) {
            return known;
        }
        Supervision.check();
        return compile();
    }

    private Programs compile() {
        boolean lazy = Greediness.of(source) == Greediness.LAZY;
        var captures = new Captures(tokensInRe2(source));
        String spelled = captures.pattern();
        int options = Pattern.DOTALL | (ignoreCase ? Pattern.CASE_INSENSITIVE : 0);
        boolean longest = !lazy || (source.endsWith("$") && !source.endsWith("\\$"));
        boolean shortened = !longest && Greediness.hasLazyPartAndAnother(source);
        Programs compiled;
        try {
            compiled = new Programs(
                    Pattern.compile(spelled, options | (longest ? Pattern.LONGEST_MATCH : 0)),
                    shortened ? Optional.of(Pattern.compile("(?:" + spelled + ")(.)", options)) : Optional.empty(),
                    captures);
        } catch (PatternSyntaxException invalid) {
            throw new SqlException(
                    SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + invalid.getDescription());
        }
        programs = compiled;
        CompiledPatterns.OF_THIS_HEAP.add(this, shortened ? 2 * items : items);
        return compiled;
    }

    private static List<String> tokensInRe2(String source) {
        return Greediness.TOKEN
                .matcher(source)
                .results()
                .map(token -> inRe2(token.group()))
                .toList();
    }

    /** RE2's own class of spaces lacks the vertical tab, and that of controls all beyond ASCII. It takes {@code {01}} for text. */
    private static String inRe2(String token) {
        if (token.equals("\\y")) {
            return "\\b";
        }
        if (token.startsWith("{")) {
            return LEADING_ZEROS.matcher(token).replaceAll("");
        }
        String spelled = ESCAPE.matcher(token).replaceAll(escape -> switch (escape.group()) {
            case "\\s" -> "[:space:]";
            case "\\S" -> "[:^space:]";
            default -> "$0";
        });
        if (token.indexOf(CONTROLS) > 0) {
            return spelled.replace(CONTROLS, "\\x80-\\x9f" + CONTROLS);
        }
        return token.startsWith("\\") && !spelled.equals(token) ? "[" + spelled + "]" : spelled;
    }

    /** Fails if the flags ask for every match. */
    public RegularExpression requireSingle() {
        if (global) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "this function does not support the \"global\" option");
        }
        return this;
    }

    public boolean occursIn(String text) {
        return programs().pattern.matcher(subject(text)).find();
    }

    /** RE2 takes the long s and the Kelvin sign for cases of ASCII's letters. They are hidden from it, and all else keeps its place. */
    private CharSequence subject(String text) {
        return cancellable(ignoreCase ? text.replace('\u017f', '\ufffd').replace('\u212a', '\ufffd') : text);
    }

    private static CharSequence cancellable(String text) {
        return text.length() < Supervision.LARGE_CHARACTERS ? text : new Cancellable(text);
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

    public long count(String text) {
        long count = 0;
        for (var matcher = matcher(text); matcher.find(); ) {
            count++;
        }
        return count;
    }

    /** The first match, or if that is wanted and the pattern has one, its first group. */
    public String extract(String text, boolean firstGroup) {
        var matcher = matcher(text);
        return matcher.find() ? matcher.group(firstGroup && matcher.groupCount() > 0 ? 1 : 0) : null;
    }

    /** For each match an array of its groups, or of the whole if there are none. */
    public ArrayValue matches(String text) {
        var matches = new ArrayList<>();
        var counter = new PartCounter();
        var matcher = matcher(text);
        while ((global || matches.isEmpty()) && matcher.find()) {
            for (int group = 0; group <= matcher.groupCount(); group++) {
                counter.count();
            }
            matches.add(ArrayValue.of(IntStream.rangeClosed(Math.min(1, matcher.groupCount()), matcher.groupCount())
                    .mapToObj(matcher::group)));
        }
        return new ArrayValue(matches);
    }

    /** In the replacement, {@code \1} to {@code \9} are groups and {@code \&} is the whole match. */
    public String replace(String text, String replacement) {
        var out = new StringBuilder();
        var matcher = matcher(text);
        int copied = 0;
        long counted = 0;
        for (boolean wanted = true; wanted && matcher.find(); wanted = global) {
            out.append(text, copied, matcher.start());
            copied = matcher.end();
            for (int i = 0; i < replacement.length(); i++) {
                int escape = replacement.charAt(i) == '\\' && i + 1 < replacement.length()
                        ? "&123456789\\".indexOf(replacement.charAt(i + 1))
                        : -1;
                if (escape < 0 || escape > 9) {
                    out.append(replacement.charAt(i));
                } else if (escape <= matcher.groupCount()) {
                    out.append(Objects.requireNonNullElse(matcher.group(escape), ""));
                }
                i += escape < 0 ? 0 : 1;
                // Each call reserves the whole length anew, so it is made only when that has doubled.
                if (out.length() > 2 * counted) {
                    counted = out.length();
                    Texts.requireLength(counted);
                }
            }
        }
        if (copied > 0) {
            Texts.requireLength(out.length());
        }
        return out.append(text, copied, text.length()).toString();
    }

    /** An empty match splits nothing at either end of the text, or just after another match. */
    public ArrayValue split(String text) {
        var parts = new ArrayList<>();
        var counter = new PartCounter();
        int start = 0;
        for (var matcher = matcher(text); matcher.find(); ) {
            if (matcher.start() < text.length() && matcher.end() > start) {
                counter.count();
                parts.add(text.substring(start, matcher.start()));
                start = matcher.end();
            }
        }
        parts.add(text.substring(start));
        return new ArrayValue(parts);
    }

    private Matches matcher(String text) {
        Programs compiled = programs();
        return new Matches(compiled.pattern, compiled.withNextCharacter, compiled.captures, subject(text), text);
    }

    private SqlException unsupported() {
        return new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED, "the regular expression \"" + source + "\" is not supported");
    }
}
