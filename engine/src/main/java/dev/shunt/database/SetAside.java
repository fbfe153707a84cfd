package dev.shunt.database;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.builtin.Texts;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Stores that are no longer kept fresh, so that all the others can be. They include every store that depends on them.
 *
 * @param reason for people; it completes the words "was set aside because"
 * @param freeze present if some of their views can be read as they stood at one point. Reading any other is an error
 */
public record SetAside(List<StoreId> stores, Cause cause, String reason, long sinceMillis, Optional<Freeze> freeze) {
    /** How the reason ends if the stores were found by the deaths of nodes. */
    public static final String KILLED_NODES = "nodes ran out of memory twice while computing it";

    public enum Cause {
        /** One write changed too many of their rows for an epoch. They are being built again. */
        HEAVY_WRITE(SqlState.NOT_IN_PREREQUISITE_STATE),
        /** Building them again was refused, as it would fill a disk or never end. */
        TOO_LARGE(SqlState.DISK_FULL),
        /** Computing them threw an exception, or no epoch could finish with them. */
        INTERNAL_ERROR(SqlState.INTERNAL_ERROR);

        private final SqlState state;

        Cause(SqlState state) {
            this.state = state;
        }
    }

    /**
     * Views that must not be read, though none of their stores has stopped. The first feature level has no other place for
     * their names than a freeze, which its nodes ignore in a group without stores. No ledger holds such a group.
     */
    public static SetAside withholding(List<String> views, Cause cause, String reason, long sinceMillis) {
        var names = new Freeze(CommitPoint.START, List.copyOf(views), Map.of(), 0);
        return new SetAside(List.of(), cause, reason, sinceMillis, Optional.of(names));
    }

    /** The group that decides how a read of the table or view is answered. One that is withheld is not read at a freeze either. */
    public static Optional<SetAside> firstFor(String name, Catalog catalog, List<SetAside> groups) {
        Catalog.Readable view = catalog.relations().get(name);
        Optional<SetAside> first = groups.stream()
                .filter(group -> view != null && group.affects(view))
                .findFirst();
        return first.filter(group -> group.freeze.isEmpty())
                .or(() -> groups.stream()
                        .filter(group -> group.withheld().contains(name))
                        .map(group -> group.with(Optional.empty()))
                        .findFirst())
                .or(() -> first);
    }

    /** Empty unless it is from {@link #withholding}. */
    public List<String> withheld() {
        return freeze.filter(_ -> stores.isEmpty()).map(Freeze::views).orElse(List.of());
    }

    /** If not, the views have failed, and somebody must mend the rows or the definitions. */
    public boolean isCatchingUp() {
        return cause == Cause.HEAVY_WRITE;
    }

    /** Whether even its rebuild has killed nodes, so that only a person should try again. */
    public boolean isDangerous() {
        return !isCatchingUp() && reason.endsWith(KILLED_NODES);
    }

    public boolean affects(Catalog.Readable view) {
        return view.stores().anyMatch(stores::contains);
    }

    public SetAside with(Optional<Freeze> other) {
        return new SetAside(stores, cause, reason, sinceMillis, other);
    }

    /** What a reader is told if the view cannot be read at the point of a freeze. */
    public SqlException errorFor(String view) {
        String outlook = isCatchingUp()
                ? "It is catching up, and can be read again once it has"
                : "Mend the rows and run shunt apply, or redefine or drop the view";
        // The limit on a value's length is no defect, but it reaches the log as any other exception does.
        return new SqlException(
                reason.endsWith(Texts.TOO_LONG) ? SqlState.LIMIT_EXCEEDED : cause.state,
                "view \"%s\" was set aside because %s. %s.".formatted(view, reason, outlook));
    }
}
