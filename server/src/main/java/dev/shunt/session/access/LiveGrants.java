package dev.shunt.session.access;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.dataflow.Grants;
import java.time.Duration;
import java.util.function.Predicate;

/** The grants of the live version, for all of a node's sessions. Safe from any thread. */
public final class LiveGrants {
    /** How long a node that hears of no swap goes on by the grants that it knows. */
    private static final Duration REVOCATION_DELAY = Duration.ofSeconds(1);

    private final Database database;
    private volatile long confirmedAtNanos = System.nanoTime() - REVOCATION_DELAY.toNanos();

    public LiveGrants(Database database) {
        this.database = database;
    }

    /** A refusal is never by what is only remembered, so a grant holds on every node as soon as {@code apply} returns. */
    boolean satisfy(Predicate<Grants> test) {
        long now = System.nanoTime();
        if (now - confirmedAtNanos < REVOCATION_DELAY.toNanos() && test.test(known())) {
            return true;
        }
        database.latestSnapshot(CommitPoint.START, false).close();
        confirmedAtNanos = now;
        return test.test(known());
    }

    /** They are no older than any row that this node has read. */
    Grants known() {
        return database.recentCatalog().grants();
    }
}
