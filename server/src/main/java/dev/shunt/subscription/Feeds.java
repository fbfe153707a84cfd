package dev.shunt.subscription;

import dev.shunt.database.Database;
import dev.shunt.query.operator.MemoryAllowance;
import java.util.HashMap;
import java.util.Map;

/** A node's feeds. Each runs for as long as its view has subscribers here. */
public final class Feeds {
    private final Database database;
    private final Map<String, Feed> byView = new HashMap<>();

    /** Apart from that of changes, so that slow snapshots keep nobody from following a view. */
    private final ReadShare ofSnapshots;

    private final ReadShare ofChanges;

    public Feeds(Database database) {
        this.database = database;
        MemoryAllowance pool = MemoryAllowance.OF_PROCESS;
        ofSnapshots = new ReadShare(pool, pool.limitBytes() / 4);
        ofChanges = new ReadShare(pool, pool.limitBytes() / 8);
    }

    ReadShare share(boolean forASnapshot) {
        return forASnapshot ? ofSnapshots : ofChanges;
    }

    synchronized Feed join(String view, Subscription subscriber) {
        Feed feed = byView.computeIfAbsent(view, _ -> {
            var started = new Feed(database, view);
            Thread.ofVirtual().name("feed").start(started);
            return started;
        });
        feed.add(subscriber);
        return feed;
    }

    synchronized void leave(String view, Subscription subscriber) {
        byView.computeIfPresent(view, (_, feed) -> feed.remove(subscriber) ? null : feed);
    }
}
