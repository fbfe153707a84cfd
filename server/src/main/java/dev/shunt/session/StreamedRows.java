package dev.shunt.session;

import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.session.transaction.Cancellation;
import dev.shunt.subscription.SharedRows;
import dev.shunt.subscription.Subscription;
import dev.shunt.value.RowCursor;
import dev.shunt.value.Supervision;
import java.util.Optional;

/** The rows of a SUBSCRIBE. They never end, so whoever waits for a number of them stops at a mark too. */
public final class StreamedRows implements RowCursor {
    private final Subscription subscription;
    private final Cancellation cancellation;
    private final Runnable beforeWaiting;
    private final Runnable beforeGiving;
    private final boolean isFetch;
    private long left;
    private boolean waited;

    /** {@code beforeWaiting} may write to the client. {@code beforeGiving} runs once rows have been read, and may throw. */
    StreamedRows(Subscription subscription, Cancellation cancellation, Runnable beforeWaiting, Runnable beforeGiving) {
        this(subscription, cancellation, beforeWaiting, beforeGiving, false, Long.MAX_VALUE);
    }

    private StreamedRows(
            Subscription subscription,
            Cancellation cancellation,
            Runnable beforeWaiting,
            Runnable beforeGiving,
            boolean isFetch,
            long most) {
        this.subscription = subscription;
        this.cancellation = cancellation;
        this.beforeWaiting = beforeWaiting;
        this.beforeGiving = beforeGiving;
        this.isFetch = isFetch;
        left = most;
    }

    /** At most so many of these rows, up to the next mark. Closing them leaves these open. */
    StreamedRows fetch(long most) {
        return new StreamedRows(subscription, cancellation, beforeWaiting, beforeGiving, true, most);
    }

    /** Whether these are all of a subscription's rows, and the last that was given is a mark. */
    public static boolean isPaused(RowCursor rows) {
        return rows instanceof StreamedRows stream && !stream.isFetch && stream.subscription.isAtMark();
    }

    /** As {@link Subscription#nextShared}, if these rows are streamed. If it is empty, go on with {@link #next}. */
    public static Optional<SharedRows> nextShared(RowCursor rows, long most) {
        return behind(rows).flatMap(stream -> stream.nextShared(most));
    }

    /** Streamed rows come with the memory that sending them takes, as only they can wait for it. */
    public static boolean reserveTheirOwn(RowCursor rows) {
        return behind(rows).isPresent();
    }

    private static Optional<StreamedRows> behind(RowCursor rows) {
        RowCursor source = rows instanceof FetchedRows fetched ? fetched.rest() : rows;
        return source instanceof StreamedRows stream ? Optional.of(stream) : Optional.empty();
    }

    private static void reserve(Object[] row) {
        try {
            MemoryAllowance.reserveToSend(row);
        } catch (Supervision.Abort refusal) {
            throw refusal.error();
        }
    }

    private Optional<SharedRows> nextShared(long most) {
        if (left == 0) {
            return Optional.empty();
        }
        awaitNews();
        Optional<SharedRows> page = subscription.nextShared(Math.min(most, left));
        try {
            page.ifPresent(rows -> gave(rows.rows().size()));
        } catch (RuntimeException refused) {
            page.ifPresent(SharedRows::close);
            throw refused;
        }
        return page;
    }

    @Override
    public Object[] next() {
        while (left > 0) {
            Supervision.nextRow();
            awaitNews();
            Object[] row = cancellation.interruptibly(() -> subscription.next(StreamedRows::reserve));
            if (row != null) {
                gave(1);
                return row;
            }
            beforeWaiting.run();
        }
        return null;
    }

    private void awaitNews() {
        if (subscription.isAtMark() && !waited) {
            waited = true;
            beforeWaiting.run();
            cancellation.interruptibly(() -> {
                subscription.awaitNews();
                return null;
            });
        }
    }

    private void gave(int rows) {
        // A mark alone tells nothing of the view's rows.
        if (rows > 1 || !subscription.isAtMark()) {
            beforeGiving.run();
        }
        waited = false;
        left = isFetch && subscription.isAtMark() ? 0 : left - rows;
    }

    @Override
    public void close() {
        if (!isFetch) {
            subscription.close();
        }
    }
}
