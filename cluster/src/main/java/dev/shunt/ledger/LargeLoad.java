package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadInProgress;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.Portion;
import dev.shunt.value.Since;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A load that is committed, but would take so many epochs that it enters the backlog only a few slices at a time. Other
 * transactions enter between those, and so are neither held up nor hidden by it.
 *
 * <p>With {@link LoadLocks}, none of them changes a key of the load's but in a twin, so their order does not matter.
 *
 * <p>A cluster at the first feature level has neither those nor twins. There a change within the bounds of the load's keys
 * waits here, behind its slices, so that it wins, and the load has ended only when those have gone too. Nobody can tell
 * that the rest of such a transaction went ahead, as the load's tables cannot be read meanwhile.
 *
 * <p>A load may also reserve its place before it has its rows. It then reads the tables as they were at that place, and
 * nothing can conflict with it, as all later changes wait for it just the same.
 */
final class LargeLoad {
    /** So that the queue runs out, writes join it at no more than this part of the rate at which it empties. */
    private static final double MOST_DEFERRED_SHARE = 0.75;

    record Saved(
            LoadInProgress progress,
            List<KeyBounds> bounds,
            List<Portion> queue,
            long deferredRows,
            long releasedRows,
            Optional<Long> awaited,
            List<KeyBounds> reserved,
            @Since(2) Optional<LoadLocks> locks) {}

    private final Deque<Portion> queue = new ArrayDeque<>();
    /** The bounds within which every change has waited from the start. */
    private final List<KeyBounds> reserved;

    private LoadInProgress progress;
    private List<KeyBounds> bounds;
    /** The load that has reserved this place, until it commits or is abandoned. */
    private Optional<Long> awaited;

    private Optional<LoadLocks> locks;
    private long deferredRows;
    private long releasedRows;
    private long queuedRows;
    private long queuedBytes;

    LargeLoad(CommitPoint from, LoadManifest load, Optional<LoadLocks> locks) {
        this(new Saved(
                new LoadInProgress(from, load.keys().tables(), List.of()),
                load.keys().bounds(),
                load.portions(),
                0,
                0,
                Optional.empty(),
                List.of(),
                locks));
    }

    LargeLoad(CommitPoint from, Step.ReserveLoad step) {
        List<StoreId> tables = step.bounds().stream().map(KeyBounds::table).toList();
        this(new Saved(
                new LoadInProgress(from, tables, List.of()),
                step.bounds(),
                List.of(),
                0,
                0,
                Optional.of(step.load()),
                step.bounds(),
                step.twinned().filter(twinned -> twinned).map(_ -> LoadLocks.ofBounds(step.load(), step.bounds()))));
    }

    LargeLoad(Saved saved) {
        progress = saved.progress;
        bounds = saved.bounds;
        deferredRows = saved.deferredRows;
        releasedRows = saved.releasedRows;
        awaited = saved.awaited;
        reserved = saved.reserved;
        locks = saved.locks;
        saved.queue.forEach(this::enqueue);
    }

    Saved save() {
        return new Saved(progress, bounds, List.copyOf(queue), deferredRows, releasedRows, awaited, reserved, locks);
    }

    Optional<LoadLocks> locks() {
        return locks;
    }

    Optional<Long> awaited() {
        return awaited;
    }

    boolean hasReserved(KeysWritten keys) {
        return keys.bounds().stream()
                .allMatch(used -> reserved.stream()
                        .anyMatch(kept -> kept.contains(used.table(), used.least())
                                && kept.contains(used.table(), used.greatest())));
    }

    /** Ends the reservation, with the rows of its load or with none. They go before all that has waited. */
    void stopWaiting(Optional<LoadManifest> rows) {
        locks = locks.map(
                held -> rows.map(LoadLocks::ofReserved).orElseGet(() -> LoadLocks.ofBounds(held.load(), List.of())));
        List<Portion> waiting = List.copyOf(queue);
        queue.clear();
        rows.ifPresent(load -> load.portions().forEach(this::enqueue));
        queue.addAll(waiting);
        // Even with nothing in it, there must be a last piece, after which the tables can be read again.
        queue.add(Portion.EMPTY);
        awaited = Optional.empty();
        deferredRows = 0;
    }

    /** Empty once all of it has been released. */
    Optional<LoadInProgress> progress() {
        return queue.isEmpty() && awaited.isEmpty() ? Optional.empty() : Optional.of(progress);
    }

    long queuedRows() {
        return queuedRows;
    }

    long queuedBytes() {
        return queuedBytes;
    }

    Stream<LoadFile> files() {
        return queue.stream().flatMap(portion -> portion.files().stream());
    }

    /** Those from which any coordinator can learn which keys are locked, even after a checkpoint holds their rows. */
    Stream<LoadFile> filesOfLockedKeys() {
        return locks
                .flatMap(held -> held.rows()
                        .filter(rows -> held.givesWay() || rows.keys().hashes().isEmpty()))
                .stream()
                .flatMap(LoadManifest::files);
    }

    /** All that waits here, unless none of it can be of these keys. */
    Stream<Portion> queuedFor(KeyBounds keys) {
        return bounds.stream().anyMatch(keys::overlaps) ? queue.stream() : Stream.empty();
    }

    /** Whether writers to its tables should wait. {@code slackRows} may be deferred before any have been released. */
    boolean isFull(long slackRows, long mostBytes) {
        return (awaited.isEmpty() && deferredRows > slackRows + MOST_DEFERRED_SHARE * releasedRows)
                || queuedBytes > mostBytes;
    }

    /** Files cannot be divided by key, so another load must go ahead whole, or wait here whole and so be of these tables only. */
    boolean canBeFollowedBy(LoadManifest other) {
        return !mustDefer(other) || progress.tables().containsAll(other.keys().tables());
    }

    /** Gives the part of another transaction's changes that goes ahead, and keeps the rest. */
    Portion follow(ChangeBlock changes, KeysWritten keys) {
        progress = progress.withWritesTo(keys.tables());
        if (locks.isPresent() || bounds.stream().noneMatch(keys::overlaps)) {
            return new Portion(changes, List.of());
        }
        var ahead = new ChangeBlock.Builder();
        var behind = new ChangeBlock.Builder();
        changes.forEach(change -> (isWithinBounds(change) ? behind : ahead).add(change));
        if (behind.size() > 0) {
            defer(new Portion(behind.build(), List.of()));
        }
        return new Portion(ahead.build(), List.of());
    }

    /** The same for another load. One that is kept still gives an empty portion, to have a commit point of its own. */
    List<Portion> follow(LoadManifest other) {
        progress = progress.withWritesTo(other.keys().tables());
        if (!mustDefer(other)) {
            return other.portions();
        }
        var both = new KeyBounds.Builder();
        bounds.forEach(both::add);
        other.keys().bounds().forEach(both::add);
        bounds = both.build();
        other.portions().forEach(this::defer);
        return List.of(Portion.EMPTY);
    }

    /** Gives what is next, or about so many rows of it if it is a slice with more. */
    Portion release(long mostRows) {
        Portion next = queue.remove();
        Optional<Portion.Halves> halves = next.divide(mostRows);
        if (halves.isPresent()) {
            next = halves.get().first();
            queue.addFirst(halves.get().rest());
            queuedBytes += halves.get().rest().bytes();
        }
        queuedRows -= next.rows();
        queuedBytes -= next.bytes();
        releasedRows += next.rows();
        return next;
    }

    private boolean mustDefer(LoadManifest other) {
        return locks.isEmpty() && bounds.stream().anyMatch(other.keys()::overlaps);
    }

    private boolean isWithinBounds(RowChange change) {
        return bounds.stream().anyMatch(keys -> keys.contains(change.table(), change.key()));
    }

    private void defer(Portion portion) {
        deferredRows += portion.rows();
        enqueue(portion);
    }

    private void enqueue(Portion portion) {
        queue.add(portion);
        queuedRows += portion.rows();
        queuedBytes += portion.bytes();
    }
}
