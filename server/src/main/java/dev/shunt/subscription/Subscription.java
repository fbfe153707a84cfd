package dev.shunt.subscription;

import dev.shunt.algebra.Field;
import dev.shunt.database.Changelog;
import dev.shunt.database.Database;
import dev.shunt.value.Lists;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One subscriber's way through a changelog. It pulls, so nothing queues up for a slow one, whose only state is its bookmark. A row is
 * a bookmark, then +1 or -1 and the view's columns, or 0 and NULLs for a mark of progress.
 */
public final class Subscription implements AutoCloseable {
    public static final int POSITION = 0;
    public static final int DIFF = 1;
    public static final int VALUES = 2;

    private static final Duration FAILOVER_PATIENCE = Duration.ofSeconds(12);
    private static final Duration MEMORY_PATIENCE = Duration.ofMinutes(1);
    private static final Duration HEARTBEAT = Duration.ofSeconds(1);

    /** A read pins the files of an epoch, so it is ended if no row is taken for this long. Only that of a snapshot cannot go on later. */
    private static final Duration IDLE_IN_CHANGES = Duration.ofSeconds(10);

    private static final Duration IDLE_IN_SNAPSHOT = Duration.ofMinutes(5);

    /** While others wait for its memory, a read of changes is ended after this long, and a snapshot once it has been idle for the next. */
    private static final Duration TURN_IN_CHANGES = Duration.ofMillis(500);

    private static final Duration IDLE_IN_AWAITED_SNAPSHOT = Duration.ofSeconds(10);

    /** A read that goes on within a position first passes over the rows that it has given. Its turn is at least so many times that long. */
    private static final int TURN_PER_START = 4;

    private final Database database;
    private final Feeds feeds;
    private final String view;
    private final List<Field> fields;
    private final Feed feed;
    private final Supplier<Optional<Set<String>>> grantees;
    private final ReentrantLock lock = new ReentrantLock();

    /** Of the last row that was given, or null if the snapshot has yet to begin. */
    private String bookmark;

    private Iterator<Object[]> shared = Collections.emptyIterator();

    /** What {@link #shared} goes through. */
    private Optional<SharedRows> heldPage = Optional.empty();

    /** Its own read of the changelog, or null. */
    private volatile ChangeRows own;

    /** Up to this version of the graph, it is known that it may read all that follows its bookmark. */
    private long admittedVersion = -1;

    private boolean atMark;
    private boolean pulled;
    private long pulledAtNanos;

    /** Of its own read: how it gives its memory back, when it began, and when its turn ends, which its first row decides. */
    private Runnable giveBack = () -> {};

    private long begunAtNanos;
    private OptionalLong turnEndsAtNanos = OptionalLong.empty();

    /** Since when its reads have found no memory, and given no row. */
    private OptionalLong refusedSinceNanos = OptionalLong.empty();

    /** Without a bookmark it starts with a snapshot. */
    public Subscription(Database database, Feeds feeds, String view, Optional<Bookmark> after) {
        this(database, feeds, view, after, Optional::empty);
    }

    /** While there are {@code grantees}, it gets only {@linkplain Changelog#boundsFor their part}. */
    public Subscription(
            Database database,
            Feeds feeds,
            String view,
            Optional<Bookmark> after,
            Supplier<Optional<Set<String>>> grantees) {
        this.grantees = grantees;
        this.database = database;
        this.feeds = feeds;
        this.view = view;
        bookmark = after.map(Bookmark::toString).orElse(null);
        try (Changelog log = pin(database, view)) {
            fields = log.fields();
            boundsOf(log).ifPresent(bounds -> admit(after, bounds));
        }
        feed = feeds.join(view, this);
    }

    /** The columns that a subscription would have. */
    public static List<Field> fieldsOf(Database database, String view) {
        try (Changelog log = pin(database, view)) {
            return withOwnColumns(log.fields());
        }
    }

    public List<Field> fields() {
        return withOwnColumns(fields);
    }

    private static List<Field> withOwnColumns(List<Field> ofView) {
        return Lists.concatenate(
                List.of(new Field("shunt_position", Type.TEXT), new Field("shunt_diff", Type.INT)), ofView);
    }

    public static boolean isMark(Object[] row) {
        return (Long) row[DIFF] == 0;
    }

    /** During the snapshot, it is the version of the graph that the snapshot's mark will name. */
    public long versionOfLastRead() {
        return admittedVersion;
    }

    public boolean isAtMark() {
        return atMark;
    }

    /** Why the view's changes are held back, if they are. */
    public Optional<String> obstacle() {
        return feed.obstacle();
    }

    /** Why the view may lack changes of a source's origin, if it may. */
    public Optional<String> staleness() {
        return feed.staleness();
    }

    /** Whether the last row was a mark, and no later one is known. */
    public boolean isCaughtUp() {
        return atMark
                && feed.news()
                        .filter(news -> news.fields().equals(fields)
                                && Bookmark.parse(bookmark).covers(news.newest()))
                        .isPresent()
                && own == null;
    }

    /** Returns once it is not caught up, or after a second. */
    public void awaitNews() {
        CountDownLatch news = feed.nextNews();
        if (isCaughtUp() || (own == null && atMark && feed.news().isEmpty())) {
            await(news, HEARTBEAT);
        }
    }

    /** The next rows all at once, if others get the same and there are at most so many. Only the last can be a mark. The caller closes them. */
    public Optional<SharedRows> nextShared(long most) {
        if (own != null || shared.hasNext()) {
            return Optional.empty();
        }
        Optional<SharedRows> page = sharedPage().filter(rows -> rows.rows().size() <= most && rows.hold());
        page.ifPresent(rows -> passed(rows.rows().getLast()));
        return page;
    }

    /** If it is caught up, that is the last mark again. Null if the changelog cannot be read just now. */
    public Object[] next() {
        return next(_ -> {});
    }

    /** The same. If {@code reserve} finds no memory for the row, that is dropped and read again later, like one that found none to be read in. */
    public Object[] next(Consumer<Object[]> reserve) {
        lock.lock();
        try {
            pulled = true;
            Object[] row = find();
            if (row != null) {
                reserve.accept(row);
                passed(row);
            }
            return row;
        } catch (SqlException failure) {
            closePage();
            endOwnRead();
            if (failure.state() != SqlState.SERIALIZATION_FAILURE && !mayFindMemoryLater(failure)) {
                throw failure;
            }
            requireWholeSnapshot();
            pause();
            return null;
        } finally {
            lock.unlock();
        }
    }

    private boolean mayFindMemoryLater(SqlException failure) {
        if (failure.state() != SqlState.OUT_OF_MEMORY || Bookmark.IN_SNAPSHOT.equals(bookmark)) {
            return false;
        }
        refusedSinceNanos = OptionalLong.of(refusedSinceNanos.orElse(System.nanoTime()));
        return System.nanoTime() - refusedSinceNanos.getAsLong() < MEMORY_PATIENCE.toNanos();
    }

    private void passed(Object[] row) {
        refusedSinceNanos = OptionalLong.empty();
        bookmark = (String) row[POSITION];
        atMark = isMark(row);
    }

    private Object[] find() {
        if (own == null && !shared.hasNext()) {
            requireWholeSnapshot();
            if (isCaughtUp()) {
                return ChangeRows.mark(Bookmark.parse(bookmark), fields.size());
            }
            heldPage = sharedPage().filter(SharedRows::hold);
            heldPage.ifPresentOrElse(page -> shared = page.rows().iterator(), this::beginOwnRead);
        }
        if (own == null) {
            Object[] row = shared.hasNext() ? shared.next() : null;
            if (!shared.hasNext()) {
                closePage();
            }
            return row;
        }
        Object[] row = own.next();
        if (turnEndsAtNanos.isEmpty()) {
            long now = System.nanoTime();
            turnEndsAtNanos =
                    OptionalLong.of(now + Math.max(TURN_IN_CHANGES.toNanos(), TURN_PER_START * (now - begunAtNanos)));
        }
        if (own.hasEnded()) {
            endOwnRead();
        }
        return row;
    }

    private void closePage() {
        heldPage.ifPresent(SharedRows::close);
        heldPage = Optional.empty();
        shared = Collections.emptyIterator();
    }

    private Optional<SharedRows> sharedPage() {
        return Optional.ofNullable(bookmark)
                .flatMap(feed::after)
                .filter(page -> page.fields().equals(fields) && isAdmittedTo(page));
    }

    private void requireWholeSnapshot() {
        if (Bookmark.IN_SNAPSHOT.equals(bookmark)) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the snapshot of \"%s\" was cut short, by a failover or because it was read too slowly; discard its rows, and subscribe again"
                            .formatted(view));
        }
    }

    private void beginOwnRead() {
        CountDownLatch news = feed.nextNews();
        Changelog log = pin(database, view);
        Optional<Changelog.Bounds> bounds;
        try {
            if (!log.fields().equals(fields)) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        "a migration has changed the columns of \"%s\", which ends this subscription; discard your copy, and subscribe without AFTER"
                                .formatted(view));
            }
            Optional<Bookmark> after = Optional.ofNullable(bookmark).map(Bookmark::parse);
            bounds = boundsOf(log).filter(some -> after.isPresent() || canGiveSnapshot(log, some));
            if (bounds.isPresent()) {
                admit(after, bounds.get());
                openInTurn(log, after);
            }
        } finally {
            if (own == null) {
                log.close();
            }
        }
        if (bounds.isEmpty()) {
            await(news, HEARTBEAT);
        }
    }

    /** A snapshot is of the definition that SELECT gives, unless the changelog stands still and so says why. */
    private static boolean canGiveSnapshot(Changelog log, Changelog.Bounds bounds) {
        return bounds.newest().version() >= log.liveVersion() || log.obstacle().isPresent();
    }

    /** It gives up after a second, so that no epoch stays pinned. */
    private void openInTurn(Changelog log, Optional<Bookmark> after) {
        ReadShare share = feeds.share(after.isEmpty());
        long bytes = log.bytesOfARead();
        try {
            if (share.take(bytes, HEARTBEAT)) {
                giveBack = () -> share.giveBack(bytes);
                begunAtNanos = System.nanoTime();
                turnEndsAtNanos = OptionalLong.empty();
                own = new ChangeRows(log, after);
            }
        } catch (InterruptedException _) {
            throw cancelled();
        }
    }

    private void admit(Optional<Bookmark> after, Changelog.Bounds bounds) {
        after.ifPresent(place -> place.requireWithin(bounds, view));
        admittedVersion = bounds.newest().version();
    }

    private Optional<Changelog.Bounds> boundsOf(Changelog log) {
        return grantees.get().map(log::boundsFor).orElseGet(log::bounds);
    }

    /** A grant may have gone and come again while nothing was fetched. Only a read of its own can tell. */
    private boolean isAdmittedTo(SharedRows page) {
        return grantees.get().isEmpty()
                || Bookmark.parse((String) page.rows().getLast()[POSITION])
                                .position()
                                .version()
                        <= admittedVersion;
    }

    private void endOwnRead() {
        if (own != null) {
            own.close();
            own = null;
        }
        giveBack.run();
        giveBack = () -> {};
    }

    /** For the feed's thread. */
    void releaseIfIdle() {
        if (own != null && lock.tryLock()) {
            try {
                pulledAtNanos = pulled ? System.nanoTime() : pulledAtNanos;
                pulled = false;
                if (own != null && mustEndOwnRead()) {
                    endOwnRead();
                }
            } finally {
                lock.unlock();
            }
        }
    }

    private boolean mustEndOwnRead() {
        long now = System.nanoTime();
        boolean inSnapshot = Bookmark.IN_SNAPSHOT.equals(bookmark);
        boolean isAwaited = feeds.share(inSnapshot).isShort();
        if (inSnapshot) {
            return now - pulledAtNanos > (isAwaited ? IDLE_IN_AWAITED_SNAPSHOT : IDLE_IN_SNAPSHOT).toNanos();
        }
        return now - pulledAtNanos > IDLE_IN_CHANGES.toNanos() || (isAwaited && now - turnEndsAtNanos.orElse(now) > 0);
    }

    /** Tries again while a failover takes the epochs away. */
    private static Changelog pin(Database database, String view) {
        long deadline = System.nanoTime() + FAILOVER_PATIENCE.toNanos();
        while (true) {
            try {
                return database.changelog(view);
            } catch (SqlException failure) {
                if (failure.state() != SqlState.SERIALIZATION_FAILURE) {
                    throw failure;
                }
                if (System.nanoTime() - deadline > 0) {
                    throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, failure.getMessage());
                }
                pause();
            }
        }
    }

    private static void pause() {
        await(new CountDownLatch(1), Feed.PAUSE);
    }

    private static void await(CountDownLatch latch, Duration most) {
        try {
            var _ = latch.await(most.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException _) {
            throw cancelled();
        }
    }

    private static SqlException cancelled() {
        return new SqlException(SqlState.QUERY_CANCELED, "the subscription was cancelled");
    }

    @Override
    public void close() {
        feeds.leave(view, this);
        lock.lock();
        try {
            closePage();
            endOwnRead();
        } finally {
            lock.unlock();
        }
    }
}
