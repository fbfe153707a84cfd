package dev.shunt.subscription;

import dev.shunt.database.ChangePosition;
import dev.shunt.database.Changelog;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far a subscriber has come. {@code kf3x9q1a:7/120} is after all changes up to that position of that changelog, and
 * {@code kf3x9q1a:7/120+3} after only the first three of those at it.
 *
 * @param rows 0 for all of them
 */
public record Bookmark(long changelog, ChangePosition position, long rows) {
    /** What the rows of a snapshot have in place of one. */
    public static final String IN_SNAPSHOT = "snapshot";

    private static final Pattern FORM =
            Pattern.compile("([0-9a-z]{1,12}):(\\d{1,18})/(\\d{1,18})(?:\\+([1-9]\\d{0,17}))?");

    static Bookmark endOf(Changelog.Bounds bounds) {
        return new Bookmark(bounds.id(), bounds.newest(), 0);
    }

    public static Bookmark parse(String text) {
        Matcher parts = FORM.matcher(text.strip());
        if (!parts.matches()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    text.strip().equals(IN_SNAPSHOT)
                            ? "a snapshot that was cut short cannot be resumed; discard its rows, and subscribe without AFTER"
                            : "\"%s\" is not a position; give the shunt_position of the last row that you got, such as 'kf3x9q1a:7/120'"
                                    .formatted(text));
        }
        return new Bookmark(
                Long.parseLong(parts.group(1), Character.MAX_RADIX),
                new ChangePosition(Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3))),
                parts.group(4) == null ? 0 : Long.parseLong(parts.group(4)));
    }

    /** The first position of which something may be left. */
    ChangePosition firstUnread() {
        return rows == 0 ? position.next() : position;
    }

    /** For two marks. */
    boolean covers(Bookmark other) {
        return changelog == other.changelog && position.covers(other.position);
    }

    /** Throws unless the changelog has all that follows. */
    public void requireWithin(Changelog.Bounds bounds, String view) {
        if (changelog != bounds.id()) {
            throw new OtherChangelogException(this, view);
        }
        if (!position.covers(bounds.oldest()) || (rows > 0 && position.equals(bounds.oldest()))) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "the changelog of \"%s\" goes back only to %s, and not to %s: the changes between have expired. Discard your copy, and subscribe without AFTER"
                            .formatted(view, bounds.oldest(), position));
        }
        if (!bounds.newest().covers(position)) {
            // After a vouch the changelog keeps its id until its next stamp.
            throw new OtherChangelogException(this, view, bounds.newest());
        }
    }

    @Override
    public String toString() {
        return Long.toString(changelog, Character.MAX_RADIX) + ":" + position + (rows == 0 ? "" : "+" + rows);
    }
}
