package dev.shunt.subscription;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Field;
import dev.shunt.database.ChangePosition;
import dev.shunt.database.Changelog;
import dev.shunt.database.Database;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Here a single read fills its share. */
class ReadSharesTest {
    private static final ChangePosition OLDEST = new ChangePosition(1, 1);
    private static final ChangePosition NEWEST = new ChangePosition(1, 2);

    private final AtomicInteger openReads = new AtomicInteger();
    private final AtomicInteger refusalsLeft = new AtomicInteger();
    private final Database database = (Database) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Database.class}, (_, _, _) -> new Counting());
    private final Feeds feeds = new Feeds(database);
    private volatile Changelog.Bounds bounds = new Changelog.Bounds(1, OLDEST, NEWEST);

    @Test
    void aSnapshotBeyondTheShareWaitsWhileChangesFlow() {
        try (var second = snapshot();
                var follower = changes()) {
            try (var paused = snapshot()) {
                assertThat(nextValue(paused)).isEqualTo(1L);

                assertThat(second.next()).isNull();
                assertThat(openReads).hasValue(1);
                assertThat(nextValue(follower)).isEqualTo(1L);
            }
            assertThat(nextValue(second)).isEqualTo(1L);
        }
    }

    @Test
    void readsOfChangesTakeTurnsAndMissNothing() {
        try (var one = changes();
                var other = changes()) {
            for (long value = 1; value <= 2; value++) {
                assertThat(nextValue(one)).isEqualTo(value);
                assertThat(nextValue(other)).isEqualTo(value);
                assertThat(openReads).hasValue(1);
            }
        }
    }

    @Test
    void aReadThatFindsNoMemoryIsTriedAgain() {
        refusalsLeft.set(2);
        try (var follower = changes()) {
            assertThat(nextValue(follower)).isEqualTo(1L);
        }
    }

    @Test
    void soIsARowThatFindsNoneToBeSentIn() {
        try (var follower = changes()) {
            assertThat(nextValue(follower)).isEqualTo(1L);

            assertThat(follower.next(_ -> {
                        throw new SqlException(SqlState.OUT_OF_MEMORY, "out of memory for large values");
                    }))
                    .isNull();

            assertThat(openReads).hasValue(0);
            assertThat(nextValue(follower)).isEqualTo(2L);
        }
    }

    @Test
    void sharedRowsLeadNobodyIntoAnotherChangelog() {
        try (var one = changes();
                var other = changes()) {
            bounds = new Changelog.Bounds(1, OLDEST, OLDEST);
            var feed = new Feed(database, "v");
            List.of(one, other).forEach(feed::add);
            feed.follow();

            bounds = new Changelog.Bounds(2, OLDEST, NEWEST);
            feed.follow();

            assertThat(feed.after(new Bookmark(1, OLDEST, 0).toString())).isEmpty();
        }
    }

    @Test
    void sharedRowsCountAsMemoryWhileASlowSubscriberHoldsThem() {
        var feed = new Feed(database, "v");
        bounds = new Changelog.Bounds(1, OLDEST, OLDEST);
        try (var one = changes();
                var other = changes()) {
            List.of(one, other).forEach(feed::add);
            feed.follow();
            bounds = new Changelog.Bounds(1, OLDEST, NEWEST);
            feed.follow();
            List.of(one, other).forEach(feed::remove);
        }
        SharedRows page = feed.after(new Bookmark(1, OLDEST, 0).toString()).orElseThrow();
        assertThat(page.hold()).isTrue();

        feed.run();
        long whileHeld = MemoryAllowance.OF_PROCESS.usedBytes();
        page.close();

        long ofRows = page.rows().stream().mapToLong(MemoryAllowance::sizeOf).sum();
        eventually(() -> assertThat(MemoryAllowance.OF_PROCESS.usedBytes()).isLessThanOrEqualTo(whileHeld - ofRows));
        assertThat(page.hold()).isFalse();
    }

    private Subscription snapshot() {
        return new Subscription(database, feeds, "v", Optional.empty());
    }

    private Subscription changes() {
        return new Subscription(database, feeds, "v", Optional.of(new Bookmark(1, OLDEST, 0)));
    }

    private static Object nextValue(Subscription subscription) {
        return Stream.generate(subscription::next)
                .limit(60)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow()[Subscription.VALUES];
    }

    /** Its one position has the numbers from 1 to 100. */
    private final class Counting implements Changelog {
        @Override
        public List<Field> fields() {
            return List.of(new Field("n", Type.BIGINT));
        }

        @Override
        public Optional<Bounds> bounds() {
            return Optional.of(bounds);
        }

        @Override
        public long liveVersion() {
            return NEWEST.version();
        }

        @Override
        public Optional<String> obstacle() {
            return Optional.empty();
        }

        @Override
        public long bytesOfARead() {
            return MemoryAllowance.OF_PROCESS.limitBytes();
        }

        @Override
        public Cursor rows() {
            return changesFrom(NEWEST);
        }

        @Override
        public Cursor changesFrom(ChangePosition first) {
            openReads.incrementAndGet();
            return new Cursor() {
                private long value;

                @Override
                public Delta next() {
                    if (refusalsLeft.getAndDecrement() > 0) {
                        throw new SqlException(SqlState.OUT_OF_MEMORY, "out of memory for a scan");
                    }
                    return value == 100 ? null : new Delta(NEWEST, 1, new Object[] {++value});
                }

                @Override
                public void close() {
                    openReads.decrementAndGet();
                }
            };
        }

        @Override
        public void close() {}
    }
}
