package dev.shunt.database;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.value.RevealingException;
import dev.shunt.value.Since;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Supervision;
import java.util.List;
import java.util.Optional;

/**
 * Stores that are no longer kept fresh, so that all the others can be. They include every store that depends on them.
 *
 * @param reason for people; it completes the words "was set aside because"
 * @param freeze present if some of their views can be read as they stood at one point. Reading any other is an error
 * @param round present if they are <em>behind</em>: they have kept their rows, and catch up by the difference. Otherwise a migration builds them again
 */
public record SetAside(
        List<StoreId> stores,
        Cause cause,
        String reason,
        long sinceMillis,
        Optional<Freeze> freeze,
        @Since(Round.LEVEL) Optional<Round> round) {
    /**
     * One round of catching up, from the point of the freeze. That has images of all that the views read, as the stores themselves move on.
     *
     * @param number names its backfills
     * @param stores those of the group that no earlier group has
     * @param until present once another heavy write has come. The round then ends just before that, and this becomes the freeze
     */
    public record Round(int number, List<StoreId> stores, Optional<Freeze> until) {
        public static final int LEVEL = 6;

        public Round endingAt(Optional<Freeze> end) {
            return new Round(number, stores, end);
        }
    }

    public SetAside(List<StoreId> stores, Cause cause, String reason, long sinceMillis, Optional<Freeze> freeze) {
        this(stores, cause, reason, sinceMillis, freeze, Optional.empty());
    }

    public enum Cause {
        /** One write changed too many of their rows for an epoch. They catch up, or are being built again. */
        HEAVY_WRITE(SqlState.NOT_IN_PREREQUISITE_STATE),
        /** Only the tables' rows were imported. They are being built, which no estimate may refuse. */
        IMPORTED(SqlState.NOT_IN_PREREQUISITE_STATE),
        /** Another release or JDK has computed them, or would. They are built again once the nodes agree. */
        OTHER_SEMANTICS(SqlState.NOT_IN_PREREQUISITE_STATE),
        /** A rebuild had stopped them, and begins again. They are being built again. */
        STOPPED(SqlState.NOT_IN_PREREQUISITE_STATE),
        /** Building them again was refused, as it would fill a disk or never end. */
        TOO_LARGE(SqlState.DISK_FULL),
        /** Nodes ran out of memory while building them again, so only a person should try once more. */
        KILLED_NODES(SqlState.DISK_FULL),
        /** Computing them passed a limit on a value, such as the length of a text. */
        VALUE_TOO_LARGE(SqlState.LIMIT_EXCEEDED),
        /** Computing them threw any other exception, or no epoch could finish with them. */
        INTERNAL_ERROR(SqlState.INTERNAL_ERROR);

        private final SqlState state;

        Cause(SqlState state) {
            this.state = state;
        }

        /** For stores whose computation threw this. */
        public static Cause of(Throwable thrown) {
            Throwable cause = thrown instanceof Supervision.Abort abort ? abort.getCause() : thrown;
            return cause instanceof SqlException error && error.state() == SqlState.LIMIT_EXCEEDED
                    ? VALUE_TOO_LARGE
                    : INTERNAL_ERROR;
        }
    }

    /** How a view is treated that another release has planned. It may have no stores, so no group of the ledger could name it. */
    public static final SetAside OUTDATED = new SetAside(
            List.of(),
            Cause.OTHER_SEMANTICS,
            "another release has planned it, and may have read its text differently",
            0,
            Optional.empty());

    /** The group that decides how a read of the table or view is answered.  */
    public static Optional<SetAside> firstFor(String name, Catalog catalog, List<SetAside> groups) {
        Catalog.Readable view = catalog.relations().get(name);
        return groups.stream()
                .filter(group -> view != null && group.affects(view))
                .findFirst();
    }

    /** If not, the views have failed, and somebody must mend the rows or the definitions. */
    public boolean isCatchingUp() {
        return cause.state == SqlState.NOT_IN_PREREQUISITE_STATE;
    }

    public boolean affects(Catalog.Readable view) {
        return view.stores().anyMatch(stores::contains);
    }

    public SetAside with(Optional<Freeze> other) {
        return new SetAside(stores, cause, reason, sinceMillis, other, round.filter(_ -> other.isPresent()));
    }

    public SetAside in(Optional<Round> other) {
        return new SetAside(stores, cause, reason, sinceMillis, freeze, other);
    }

    public boolean isBehind() {
        return round.isPresent();
    }

    /** What a reader is told if the view cannot be read at the point of a freeze. */
    public SqlException errorFor(String view) {
        String outlook = isCatchingUp()
                ? "It is catching up, and can be read again once it has"
                : "Mend the rows and run shunt apply, or redefine or drop the view";
        return new RevealingException(
                cause.state,
                "view \"%s\" was set aside because %s. %s.".formatted(view, reason, outlook),
                "view \"%s\" was set aside. %s".formatted(view, outlook));
    }
}
