package dev.shunt.subscription;

import dev.shunt.database.ChangePosition;
import dev.shunt.database.Changelog;
import dev.shunt.value.RowCursor;
import java.util.Optional;

/** One read of a changelog, as subscribers get it: each position's changes and then its mark. The last row is the newest position's mark. */
final class ChangeRows implements RowCursor {
    private final Changelog log;
    private final Changelog.Cursor changes;
    private final Optional<Bookmark> after;
    private final long id;
    private final ChangePosition newest;

    /** The one whose mark is still to come, or null. */
    private ChangePosition open;

    private String prefix;
    private long given;
    private Changelog.Delta change;
    private long copiesLeft;
    private boolean ended;

    /** Without a bookmark it gives the snapshot. It closes the changelog. */
    ChangeRows(Changelog log, Optional<Bookmark> after) {
        this.log = log;
        this.after = after;
        id = log.bounds().orElseThrow().id();
        newest = log.bounds().orElseThrow().newest();
        changes = after.map(Bookmark::firstUnread).map(log::changesFrom).orElseGet(log::rows);
    }

    static Object[] mark(Bookmark bookmark, int columns) {
        var row = new Object[Subscription.VALUES + columns];
        row[Subscription.POSITION] = bookmark.toString();
        row[Subscription.DIFF] = 0L;
        return row;
    }

    @Override
    public Object[] next() {
        while (!ended) {
            if (copiesLeft == 0) {
                change = changes.next();
                copiesLeft = change == null ? 0 : Math.abs(change.weight());
            }
            if (change == null || (open != null && !open.equals(change.position()))) {
                ChangePosition reached = open == null ? newest : open;
                open = null;
                ended = reached.equals(newest);
                return mark(new Bookmark(id, reached, 0), log.fields().size());
            }
            if (open == null) {
                open = change.position();
                prefix = new Bookmark(id, open, 0) + "+";
                given = 0;
            }
            copiesLeft--;
            given++;
            if (after.isEmpty()
                    || given > after.get().rows()
                    || !open.equals(after.get().position())) {
                return row();
            }
        }
        return null;
    }

    boolean hasEnded() {
        return ended;
    }

    private Object[] row() {
        var row = new Object[Subscription.VALUES + change.row().length];
        row[Subscription.POSITION] = after.isEmpty() ? Bookmark.IN_SNAPSHOT : prefix + given;
        row[Subscription.DIFF] = (long) Long.signum(change.weight());
        System.arraycopy(change.row(), 0, row, Subscription.VALUES, change.row().length);
        return row;
    }

    @Override
    public void close() {
        changes.close();
        log.close();
    }
}
