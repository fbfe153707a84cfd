package dev.shunt.subscription;

import dev.shunt.database.ChangePosition;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;

/** A bookmark is not of the changelog that its view has now. */
public final class OtherChangelogException extends SqlException {
    OtherChangelogException(Bookmark bookmark, String view) {
        super(
                SqlState.SNAPSHOT_TOO_OLD,
                ("position %s is from another changelog than \"%s\" has now, as after a restore, or when the view was given other columns."
                                + " Discard your copy, and subscribe without AFTER")
                        .formatted(bookmark, view));
    }

    OtherChangelogException(Bookmark bookmark, String view, ChangePosition end) {
        super(
                SqlState.SNAPSHOT_TOO_OLD,
                ("position %s is not from the changelog of \"%s\" on this cluster, which ends at %s, as after a vouch."
                                + " Discard your copy, and subscribe without AFTER")
                        .formatted(bookmark, view, end));
    }
}
