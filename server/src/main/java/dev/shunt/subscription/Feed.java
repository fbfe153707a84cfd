package dev.shunt.subscription;

import dev.shunt.algebra.Field;
import dev.shunt.database.Changelog;
import dev.shunt.database.Database;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one view's changelog for all its subscribers on this node, so that the shards are asked once. It keeps the last seconds' rows.
 * That is only a cache: a subscriber who needs anything else, or finds that this has failed, reads the changelog itself.
 */
final class Feed implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
    static final Duration PAUSE = Duration.ofMillis(50);
    private static final Duration KEPT_FOR = Duration.ofSeconds(3);
    private static final MemoryAllowance MEMORY = MemoryAllowance.OF_PROCESS;
    private static final long MOST_BYTES = Math.min(64 << 20, MEMORY.limitBytes() / 16);
    private static final int PAGE_BYTES = 256 << 10;

    /** What the changelog was last seen to be. */
    record News(List<Field> fields, Bookmark newest) {}

    private record Page(List<Object[]> rows, long bytes) {}

    private record Kept(SharedRows rows, long bytes, long sinceNanos) {}

    private final Database database;
    private final String view;
    private final Set<Subscription> subscribers = ConcurrentHashMap.newKeySet();

    /** By the bookmark that they follow. */
    private final Map<String, Kept> kept = new ConcurrentHashMap<>();

    private final Deque<String> keptInOrder = new ArrayDeque<>();
    private long keptBytes;

    /** Empty at first, and after a failure. */
    private volatile Optional<News> news = Optional.empty();

    private volatile Optional<String> obstacle = Optional.empty();
    private volatile Optional<String> staleness = Optional.empty();
    private volatile CountDownLatch nextNews = new CountDownLatch(1);
    private volatile boolean ended;

    Feed(Database database, String view) {
        this.database = database;
        this.view = view;
    }

    void add(Subscription subscriber) {
        subscribers.add(subscriber);
    }

    /** True if it was the last, which ends the feed. */
    boolean remove(Subscription subscriber) {
        subscribers.remove(subscriber);
        ended = subscribers.isEmpty();
        return ended;
    }

    Optional<News> news() {
        return news;
    }

    Optional<String> obstacle() {
        return obstacle;
    }

    Optional<String> staleness() {
        return staleness;
    }

    /** Opens once the news are other than now. */
    CountDownLatch nextNews() {
        return nextNews;
    }

    Optional<SharedRows> after(String bookmark) {
        return Optional.ofNullable(kept.get(bookmark)).map(Kept::rows);
    }

    @Override
    public void run() {
        try {
            while (!ended) {
                follow();
                forgetWhile(oldest -> System.nanoTime() - oldest.sinceNanos > KEPT_FOR.toNanos());
                subscribers.forEach(Subscription::releaseIfIdle);
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        } finally {
            forgetWhile(_ -> true);
        }
    }

    void follow() {
        announce(look());
    }

    private Optional<News> look() {
        try (Changelog log = database.changelog(view)) {
            obstacle = log.obstacle();
            staleness = log.staleness();
            if (log.bounds().isEmpty()) {
                return news.filter(last -> last.fields.equals(log.fields()));
            }
            Changelog.Bounds bounds = log.bounds().get();
            Bookmark newest = Bookmark.endOf(bounds);
            news.map(News::newest)
                    .filter(last -> subscribers.size() > 1
                            && last.changelog() == bounds.id()
                            && last.position().covers(bounds.oldest())
                            && !last.covers(newest))
                    .ifPresent(last -> keep(log, last));
            return Optional.of(new News(log.fields(), newest));
        } catch (SqlException failure) {
            return failure.state() == SqlState.SERIALIZATION_FAILURE ? news : Optional.empty();
        } catch (RuntimeException bug) {
            LOG.error("Could not follow the changelog of {}", view, bug);
            return Optional.empty();
        }
    }

    /** Keeps nothing if there is too much. */
    private void keep(Changelog log, Bookmark last) {
        var pages = new ArrayList<Page>();
        var page = new ArrayList<Object[]>();
        long total = 0;
        long bytes = 0;
        try (var rows = new ChangeRows(log, Optional.of(last))) {
            for (Object[] row = rows.next(); row != null; row = rows.next()) {
                page.add(row);
                bytes += MemoryAllowance.sizeOf(row);
                if (total + bytes > MOST_BYTES) {
                    return;
                }
                if (bytes >= PAGE_BYTES || Subscription.isMark(row)) {
                    pages.add(new Page(List.copyOf(page), bytes));
                    page.clear();
                    total += bytes;
                    bytes = 0;
                }
            }
        }
        long room = MOST_BYTES - total;
        forgetWhile(_ -> keptBytes > room);
        if (MEMORY.usedBytes() + SharedRows.roomFor(total) > MEMORY.limitBytes() / 2) {
            return;
        }
        String bookmark = last.toString();
        for (Page each : pages) {
            var rows = new SharedRows(log.fields(), each.rows, each.bytes);
            kept.put(bookmark, new Kept(rows, each.bytes, System.nanoTime()));
            keptInOrder.add(bookmark);
            keptBytes += each.bytes;
            bookmark = rows.end();
        }
    }

    private void forgetWhile(Predicate<Kept> isDue) {
        while (!keptInOrder.isEmpty() && isDue.test(kept.get(keptInOrder.getFirst()))) {
            Kept oldest = kept.remove(keptInOrder.remove());
            keptBytes -= oldest.bytes;
            oldest.rows.close();
        }
    }

    private void announce(Optional<News> latest) {
        if (!latest.equals(news)) {
            CountDownLatch awaited = nextNews;
            news = latest;
            nextNews = new CountDownLatch(1);
            awaited.countDown();
        }
    }
}
