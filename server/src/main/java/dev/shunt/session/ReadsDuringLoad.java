package dev.shunt.session;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Snapshot;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.dataflow.Catalog;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Set;

/**
 * Chooses the point for a statement that comes while a large transaction is being applied. What has twins, or does not
 * depend on that, is read at the newest point. The rest, such as a view that went live after it began, is read at the point
 * before it, which is still fresh until somebody else writes.
 * A statement, or a repeatable read, for which neither point is right waits until the large transaction has ended.
 */
record ReadsDuringLoad(Transaction transaction, Client client) {
    /**
     * Gives the snapshot itself, or closes it and gives another.
     *
     * @param names the tables and views that the statement reads
     */
    Snapshot choose(Snapshot latest, UnfinishedLoad load, List<String> names, boolean writes) {
        Set<String> together = transaction.readAtOnePointWith(names);
        boolean dependsOnLoad = together.stream().anyMatch(load.unreadable()::contains);
        if (dependsOnLoad && (writes || !canReadBefore(together, latest.catalog(), load))) {
            CommitPoint point = latest.point();
            latest.close();
            return transaction.snapshotAfterLoad(point);
        }
        transaction.noteRead(names);
        if (names.stream().noneMatch(load.unreadable()::contains)) {
            return latest;
        }
        try (latest) {
            names.stream()
                    .filter(load.changed()::contains)
                    .forEach(name -> client.warn(SqlState.CATCHING_UP, describe(name, load)));
            return load.before().orElseThrow().get();
        }
    }

    private boolean canReadBefore(Set<String> names, Catalog catalog, UnfinishedLoad load) {
        return load.before().isPresent()
                && names.stream().filter(load.changed()::contains).allMatch(name -> mayLag(name, catalog, load));
    }

    /** Only what cannot be read any later may lag, and never behind this connection's own writes. */
    private boolean mayLag(String name, Catalog catalog, UnfinishedLoad load) {
        Catalog.Writable table = catalog.tables().get(name);
        return load.unreadable().contains(name)
                && !transaction.holdsSnapshot()
                && load.from()
                        .covers(
                                table == null
                                        ? transaction.lastWrite()
                                        : transaction.lastWriteTo(table.store().id()));
    }

    private static String describe(String name, UnfinishedLoad load) {
        return "\"%s\" is catching up behind a large transaction, and stands at commit point %d"
                .formatted(name, load.from().position());
    }
}
