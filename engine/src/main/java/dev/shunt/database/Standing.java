package dev.shunt.database;

import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Whether a table or view is whole and current in a snapshot. Only a plain read and a backup may use one that is not, and they say so.
 * Whatever stores or judges an answer asks for the {@link #objection}.
 */
public sealed interface Standing {
    record Current() implements Standing {}

    /** As fresh as a read may expect, but its source has yet to catch up with what came while it was not running. */
    record Resuming(StaleTable table) implements Standing {}

    /** It has the rows that its origin had at some earlier time. */
    record Stale(StaleTable table) implements Standing {}

    /** It may lack any of its rows. */
    record Partial(UncopiedTable table, boolean mayPass) implements Standing {}

    /**
     * It answers at the point of the freeze.
     *
     * @param isBehind after a heavy write, and not for a rebuild
     */
    record Earlier(Freeze freeze, boolean isBehind) implements Standing {}

    record Unreadable(SqlException error) implements Standing {}

    /** @param mayPass whether it is worth a short wait */
    record Objection(String why, boolean mayPass) {}

    static Standing of(String name, Snapshot snapshot) {
        Standing own = ofStores(name, snapshot);
        return own instanceof Current ? ofSources(name, snapshot) : own;
    }

    /** As far as the cluster's own work goes: current, earlier or unreadable. */
    static Standing ofStores(String name, Snapshot snapshot) {
        Optional<Long> hold = snapshot.unreadyHoldOf(name);
        if (hold.isPresent()) {
            return new Unreadable(new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE,
                    "\"%s\" cannot be read while migration %d is being built, is catching up or has been freed; see shunt status"
                            .formatted(name, hold.get())));
        }
        Optional<SetAside> group = snapshot.setAside(name);
        return snapshot.freezeOf(name)
                .<Standing>map(freeze ->
                        new Earlier(freeze, group.filter(SetAside::isBehind).isPresent()))
                .or(() -> group.map(aside -> new Unreadable(aside.errorFor(name))))
                .orElseGet(Current::new);
    }

    /** That of the worst of the tables which it reads, however indirectly: current, resuming, stale or partial. */
    static Standing ofSources(String name, Snapshot snapshot) {
        if (snapshot.uncopiedTables().isEmpty() && snapshot.staleTables().isEmpty()) {
            return new Current();
        }
        Set<StoreId> read = storesReadBy(name, snapshot);
        Optional<StaleTable> stale = snapshot.staleTables().stream()
                .filter(table -> read.contains(table.store()))
                .max(Comparator.comparing(StaleTable::outlook));
        boolean mayPass = stale.filter(table -> table.outlook() != StaleTable.Outlook.LASTING)
                .isPresent();
        return snapshot.uncopiedTables().stream()
                .filter(table -> read.contains(table.store()))
                .findFirst()
                .<Standing>map(table -> new Partial(table, mayPass))
                .or(() -> stale.map(table ->
                        table.outlook() == StaleTable.Outlook.RESUMING ? new Resuming(table) : new Stale(table)))
                .orElseGet(Current::new);
    }

    /** Why an answer from these tables and views must not be stored or judged. One that will not pass comes first. */
    static Optional<Objection> objectionTo(Collection<String> names, Snapshot snapshot) {
        return names.stream()
                .filter(snapshot.catalog().relations()::containsKey)
                .flatMap(name -> of(name, snapshot).objection(name).stream())
                .min(Comparator.comparing(Objection::mayPass));
    }

    /** Throws the error of one that is unreadable. */
    default Optional<Objection> objection(String name) {
        return switch (this) {
            case Current _ -> Optional.empty();
            case Resuming(StaleTable table) -> Optional.of(new Objection(table.reason(), true));
            case Stale(StaleTable table) ->
                Optional.of(new Objection(table.reason(), table.outlook() != StaleTable.Outlook.LASTING));
            case Partial(UncopiedTable table, boolean mayPass) -> Optional.of(new Objection(table.reason(), mayPass));
            case Earlier(Freeze freeze, boolean isBehind) ->
                Optional.of(new Objection(freeze.describe(name), isBehind));
            case Unreadable(SqlException error) -> throw error;
        };
    }

    /** What a reader must be told of its sources, if anything. */
    default Optional<String> shortfall() {
        return switch (this) {
            case Stale(StaleTable table) -> Optional.of(table.reason());
            case Partial(UncopiedTable table, boolean _) -> Optional.of(table.reason());
            case Current _, Resuming _, Earlier _, Unreadable _ -> Optional.empty();
        };
    }

    private static Set<StoreId> storesReadBy(String name, Snapshot snapshot) {
        var found =
                new HashSet<>(snapshot.catalog().relations().get(name).stores().toList());
        var open = new ArrayDeque<>(found);
        while (!open.isEmpty()) {
            Store store = snapshot.store(open.remove());
            Stream.ofNullable(store)
                    .flatMap(Downstream::originsOf)
                    .filter(found::add)
                    .forEach(open::add);
        }
        return found;
    }
}
