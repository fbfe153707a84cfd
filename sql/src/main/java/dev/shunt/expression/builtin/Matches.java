package dev.shunt.expression.builtin;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.shunt.value.Supervision;
import java.nio.CharBuffer;
import java.util.Optional;

/** The matches of a pattern in a text, one after another, as PostgreSQL finds them. */
final class Matches {
    private final Matcher first;
    private final Optional<Pattern> withNextCharacter;
    private final Captures captures;
    private final CharSequence subject;
    private final String text;
    private Matcher current;
    private int end;
    private int next;

    /**
     * @param withNextCharacter the pattern and a group of any one character, if the shortest match is wanted and RE2's first may not be that
     * @param subject what RE2 is shown of the text, with all in its place
     */
    Matches(
            Pattern pattern,
            Optional<Pattern> withNextCharacter,
            Captures captures,
            CharSequence subject,
            String text) {
        this.captures = captures;
        this.withNextCharacter = withNextCharacter;
        this.subject = subject;
        this.text = text;
        first = pattern.matcher(subject);
        current = first;
    }

    boolean find() {
        // Each search may read the whole text.
        Supervision.check();
        if (next > text.length() || !first.find(next)) {
            return false;
        }
        current = first;
        end = first.end();
        withNextCharacter.ifPresent(this::shorten);
        // RE2/J would go on after an empty match in the middle of a character that takes two chars.
        next = end > start() ? end : end + (end < text.length() ? Character.charCount(text.codePointAt(end)) : 1);
        return true;
    }

    /** Bisects for the shortest beginning of the text that has a match here. The next character keeps an anchor from taking the cut for the end. */
    private void shorten(Pattern pattern) {
        for (int least = start(); least < end; ) {
            int most = (least + end) >>> 1;
            Matcher shorter = pattern.matcher(CharBuffer.wrap(subject, 0, most + 1));
            if (shorter.find(start()) && shorter.start() == start()) {
                current = shorter;
                end = shorter.start(shorter.groupCount());
            } else {
                least = most + 1;
            }
        }
    }

    int start() {
        return first.start();
    }

    int end() {
        return end;
    }

    int groupCount() {
        return captures.count();
    }

    String group(int number) {
        return number == 0 ? text.substring(start(), end) : captures.taken(number, current, text);
    }
}
