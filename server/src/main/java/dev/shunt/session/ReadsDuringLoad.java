package dev.shunt.session;

import dev.shunt.database.Snapshot;
import dev.shunt.database.UnfinishedLoad;
import dev.shunt.dataflow.Catalog;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the point for a statement that comes while a large transaction is being applied. What does not depend on that
 * is read at the newest point. What does is read at the point before it, which is still fresh until somebody else writes.
 */
record ReadsDuringLoad(Transaction transaction, Client client) {
    /**
     * Gives the snapshot itself, or closes it and gives another.
     *
     * @param names the tables and views that the statement reads
     */
    Snapshot choose(Snapshot latest, UnfinishedLoad load, List<String> names, boolean writes) {
        List<String> affected =
                names.stream().filter(load.unreadable()::contains).toList();
        if (affected.isEmpty()) {
            return latest;
        }
        List<String> behind = affected.stream().filter(load.changed()::contains).toList();
        Optional<String> ahead = names.stream()
                .filter(name -> !affected.contains(name) && load.changed().contains(name))
                .findFirst();
        boolean mustWait = writes
                || load.before().isEmpty()
                || affected.stream().anyMatch(name -> hasOwnWrites(latest, load, name));
        try (latest) {
            if (!mustWait && ahead.isEmpty()) {
                behind.forEach(name -> client.warn(SqlState.CATCHING_UP, describe(name, load)));
                return load.before().orElseThrow().get();
            } else if (!mustWait && (!behind.isEmpty() || transaction.holdsSnapshot())) {
                throw new SqlException(
                        SqlState.NOT_IN_PREREQUISITE_STATE,
                        "%s, so one statement cannot combine it with \"%s\", which is fresh; read them apart, or wait"
                                .formatted(
                                        describe(behind.isEmpty() ? affected.getFirst() : behind.getFirst(), load),
                                        ahead.orElseThrow()));
            } else if (transaction.holdsSnapshot()) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "\"%s\" cannot be read at this transaction's point, as a large one is being applied to it; run it again"
                                .formatted(affected.getFirst()));
            }
        }
        return transaction.snapshotAfterLoad(latest.point());
    }

    /** A connection sees its own writes in a table, so it cannot be given that as it was before them. */
    private boolean hasOwnWrites(Snapshot latest, UnfinishedLoad load, String name) {
        Catalog.Writable table = latest.catalog().tables().get(name);
        return table != null
                && !load.from().covers(transaction.lastWriteTo(table.store().id()));
    }

    private static String describe(String name, UnfinishedLoad load) {
        return "\"%s\" is catching up behind a large transaction, and stands at commit point %d"
                .formatted(name, load.from().position());
    }
}
