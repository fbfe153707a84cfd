package dev.shunt.subscription;

import dev.shunt.database.Database;
import java.util.HashMap;
import java.util.Map;

/** A node's feeds. Each runs for as long as its view has subscribers here. */
public final class Feeds {
    private final Database database;
    private final Map<String, Feed> byView = new HashMap<>();

    public Feeds(Database database) {
        this.database = database;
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
