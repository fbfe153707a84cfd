package dev.shunt.sources.postgres;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Transactions that the stream has brought, and that may have changed the catalog in a way that queries cannot see yet. A server
 * whose synchronous standby is the source shows one only after it is confirmed. Until then it holds its locks, which give it away.
 */
final class HiddenEdits {
    /** To change a publication's settings takes no lock. A subtransaction has a later number than its parent. */
    private static final String MAY_HAVE_EDITED = """
            WITH locks AS (TABLE pg_locks)
            SELECT EXISTS (SELECT FROM locks own JOIN locks held USING (virtualtransaction)
                LEFT JOIN pg_class c ON c.oid = held.relation
                WHERE own.transactionid = ?::xid AND own.granted AND (held.classid = 'pg_publication'::regclass
                    OR held.mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
                    AND (held.locktype = 'relation' AND (c.oid = ANY (?::oid[]) OR relispartition OR relkind IN ('p', 'c'))
                        OR held.classid = 'pg_type'::regclass AND held.mode = 'ExclusiveLock')))
            OR EXISTS (SELECT FROM pg_publication WHERE pubname = ? AND age(xmax) <= age(?::xid))""";

    private final Server server;
    private final String tables;
    private final Set<Long> transactions = new HashSet<>();

    HiddenEdits(Server server, List<Origin> origins) {
        this.server = server;
        tables = origins.stream().map(origin -> Long.toString(origin.oid())).collect(Collectors.joining(",", "{", "}"));
    }

    /** False once it has ended, as the catalog then shows what it has done. */
    boolean mayBeIn(long transaction) throws SQLException {
        String number = Long.toString(transaction);
        return server.query(MAY_HAVE_EDITED, number, tables, server.publication(), number)
                .getFirst()[0]
                .equals("t");
    }

    void add(long transaction) {
        transactions.add(transaction);
    }

    /** As of the last call of {@link #remain}. */
    boolean areAwaited() {
        return !transactions.isEmpty();
    }

    boolean remain() throws SQLException {
        if (areAwaited()) {
            transactions.removeIf(VisibleTransactions.now(server)::contains);
        }
        return areAwaited();
    }
}
