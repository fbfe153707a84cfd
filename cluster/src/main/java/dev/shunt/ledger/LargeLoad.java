package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadInProgress;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.Portion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A load that is committed, but would take so many epochs that it enters the backlog only a few slices at a time. Other
 * transactions enter between those, and so are neither held up nor hidden by it. By its {@link LoadLocks}, none of them changes
 * a key of the load's, so their order does not matter.
 *
 * <p>A load may also reserve its place before it has its rows. It then reads the tables as they were at that place, and
 * nothing can conflict with it, as all later changes wait for it just the same.
 */
final class LargeLoad {
    record Saved(LoadInProgress progress, List<Portion> queue, boolean reserving, LoadLocks locks) {}

    private final Deque<Portion> queue = new ArrayDeque<>();
    private LoadInProgress progress;

    /** True until a load that has reserved its place commits or is abandoned. */
    private boolean reserving;

    private LoadLocks locks;
    private long queuedRows;
    private long queuedBytes;

    LargeLoad(CommitPoint from, LoadManifest load, LoadLocks locks) {
        this(new Saved(new LoadInProgress(from, load.keys().tables(), List.of()), load.portions(), false, locks));
    }

    LargeLoad(CommitPoint from, Step.ReserveLoad step) {
        List<StoreId> tables = step.bounds().stream().map(KeyBounds::table).toList();
        this(new Saved(
                new LoadInProgress(from, tables, List.of()),
                List.of(),
                true,
                LoadLocks.ofBounds(step.load(), step.bounds())));
    }

    LargeLoad(Saved saved) {
        progress = saved.progress;
        reserving = saved.reserving;
        locks = saved.locks;
        saved.queue.forEach(this::enqueue);
    }

    Saved save() {
        return new Saved(progress, List.copyOf(queue), reserving, locks);
    }

    LoadLocks locks() {
        return locks;
    }

    /** The load's number, for as long as it has only reserved its place. */
    Optional<Long> awaited() {
        return Optional.of(locks.load()).filter(_ -> reserving);
    }

    /** Only for one that is {@link #awaited}. */
    boolean hasReserved(KeysWritten keys) {
        return keys.bounds().stream()
                .allMatch(used -> locks.bounds().stream()
                        .anyMatch(kept -> kept.contains(used.table(), used.least())
                                && kept.contains(used.table(), used.greatest())));
    }

    /** Ends the reservation, with the rows of its load or with none. */
    void stopWaiting(Optional<LoadManifest> rows) {
        locks = rows.map(LoadLocks::ofReserved).orElseGet(() -> LoadLocks.ofBounds(locks.load(), List.of()));
        rows.ifPresent(load -> load.portions().forEach(this::enqueue));
        // Even with nothing in it, there must be a last piece, after which the tables can be read again.
        queue.add(Portion.EMPTY);
        reserving = false;
    }

    /** Empty once all of it has been released. */
    Optional<LoadInProgress> progress() {
        return queue.isEmpty() && !reserving ? Optional.empty() : Optional.of(progress);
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
        return locks.rows().filter(rows -> rows.keys().hashes().isEmpty()).stream()
                .flatMap(LoadManifest::files);
    }

    /** Another transaction goes ahead of what is left. */
    void overtakenBy(KeysWritten keys) {
        progress = progress.withWritesTo(keys.tables());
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
        return next;
    }

    private void enqueue(Portion portion) {
        queue.add(portion);
        queuedRows += portion.rows();
        queuedBytes += portion.bytes();
    }
}
