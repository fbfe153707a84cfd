package dev.shunt.subscription;

import dev.shunt.database.ChangePosition;
import dev.shunt.database.Changelog;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far a subscriber has come. {@code 7/120} is after all changes up to that position, and {@code 7/120+3} after only the first three of
 * those at it.
 *
 * @param rows 0 for all of them
 */
public record Bookmark(ChangePosition position, long rows) {
    /** What the rows of a snapshot have in place of one. */
    public static final String IN_SNAPSHOT = "snapshot";

    private static final Pattern FORM = Pattern.compile("(\\d{1,18})/(\\d{1,18})(?:\\+([1-9]\\d{0,17}))?");

    public static Bookmark parse(String text) {
        Matcher parts = FORM.matcher(text.strip());
        if (!parts.matches()) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    text.strip().equals(IN_SNAPSHOT)
                            ? "a snapshot that was cut short cannot be resumed; discard its rows, and subscribe without AFTER"
                            : "\"%s\" is not a position; give the shunt_position of the last row that you got, such as '7/120'"
                                    .formatted(text));
        }
        return new Bookmark(
                new ChangePosition(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))),
                parts.group(3) == null ? 0 : Long.parseLong(parts.group(3)));
    }

    /** The first position of which something may be left. */
    ChangePosition firstUnread() {
        return rows == 0 ? position.next() : position;
    }

    /** Throws unless the changelog has all that follows. */
    public void requireWithin(Changelog.Bounds bounds, String view) {
        if (!position.covers(bounds.oldest()) || (rows > 0 && position.equals(bounds.oldest()))) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    ("the changelog of \"%s\" goes back only to %s, and not to %s: the changes between have expired, or the view was given other columns."
                                    + " Discard your copy, and subscribe without AFTER")
                            .formatted(view, bounds.oldest(), this));
        }
        if (!bounds.newest().covers(position)) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "position %s is not from the changelog of \"%s\" on this cluster, which ends at %s"
                            .formatted(this, view, bounds.newest()));
        }
    }

    @Override
    public String toString() {
        return rows == 0 ? position.toString() : position + "+" + rows;
    }
}
