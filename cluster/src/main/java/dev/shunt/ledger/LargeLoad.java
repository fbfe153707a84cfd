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
import dev.shunt.protocol.WritePart;
import dev.shunt.value.Since;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A load that is committed, but would take so many epochs that it enters the backlog only a few slices at a time. Other
 * transactions enter between those, and so are neither held up nor hidden by it. By its {@link LoadLocks}, none of them depends on
 * a key of the load's. Those that write one are its {@link Overwrites}, and enter once more after its last slice.
 *
 * <p>A load may also reserve its place before it has its rows. It then reads the tables as they were at that place, and
 * nothing can conflict with it, as all later changes come after it just the same.
 */
final class LargeLoad {
    record Saved(
            LoadInProgress progress,
            List<Portion> queue,
            boolean reserving,
            LoadLocks locks,
            @Since(5) Optional<List<RowChange>> overwrites) {}

    private final Deque<Portion> queue = new ArrayDeque<>();
    private final Overwrites overwrites;
    private LoadInProgress progress;

    /** True until a load that has reserved its place commits or is abandoned. */
    private boolean reserving;

    private LoadLocks locks;
    private long queuedRows;
    private long queuedBytes;

    LargeLoad(CommitPoint from, LoadManifest load, LoadLocks locks) {
        this(new Saved(
                new LoadInProgress(from, load.keys().tables(), List.of()),
                load.portions(),
                false,
                locks,
                Optional.empty()));
    }

    LargeLoad(CommitPoint from, Step.ReserveLoad step, int featureLevel) {
        List<StoreId> tables = step.bounds().stream().map(KeyBounds::table).toList();
        this(new Saved(
                new LoadInProgress(from, tables, List.of()),
                List.of(),
                true,
                LoadLocks.ofBounds(step.load(), step.bounds(), featureLevel),
                Optional.empty()));
    }

    LargeLoad(Saved saved) {
        progress = saved.progress;
        reserving = saved.reserving;
        locks = saved.locks;
        overwrites = new Overwrites(saved.overwrites);
        saved.queue.forEach(this::enqueue);
    }

    Saved save() {
        return new Saved(progress, List.copyOf(queue), reserving, locks, overwrites.save());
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
    void stopWaiting(Optional<WritePart.Conditions> commit) {
        locks = locks.narrowedTo(commit);
        locks.rows().ifPresent(load -> load.portions().forEach(this::enqueue));
        overwrites.removeIf(change -> !locks.spans(change));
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

    /** The most that can be {@linkplain #release released} without its last row. */
    long rowsBeforeItsLast() {
        return queue.stream().mapToLong(Portion::share).sum() - 1;
    }

    long queuedBytes() {
        return queuedBytes;
    }

    long overwrittenBytes() {
        return overwrites.bytes();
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

    /** Another transaction has committed. It is {@code cleared} if it is known to have none of the load's keys. */
    void followedBy(List<ChangeBlock> blocks, Optional<LoadManifest> load, boolean cleared) {
        boolean mayBeReplaced = !cleared && hasRowsToCome();
        if (locks.deleted().isEmpty() || (!mayBeReplaced && overwrites.isEmpty())) {
            return;
        }
        blocks.forEach(block -> block.forEach(change -> {
            if (mayBeReplaced && locks.spans(change)) {
                overwrites.put(change);
            } else if (!overwrites.isEmpty()) {
                overwrites.removeKeyOf(change);
            }
        }));
        // A load that is not cleared lies outside the bounds.
        load.filter(_ -> cleared).flatMap(other -> other.keys().hashes()).ifPresent(overwrites::removeKeys);
    }

    /** Empty once the overwrites have begun to leave. */
    Optional<long[]> undeleted(long[] hashes) {
        return Optional.of(LongStream.of(hashes)
                        .filter(hash -> !overwrites.deletes(hash))
                        .toArray())
                .filter(_ -> hasRowsToCome());
    }

    private boolean hasRowsToCome() {
        return reserving || queue.size() > 1 || !queue.getFirst().files().isEmpty();
    }

    /** Gives what is next, or about so many rows of it if it is a slice with more. */
    Portion release(long mostRows) {
        if (!overwrites.isEmpty()) {
            if (!hasRowsToCome()) {
                return new Portion(overwrites.take(mostRows), List.of());
            } else if (!queue.getLast().files().isEmpty()) {
                // It ends with this piece, which comes after the overwrites.
                queue.add(Portion.EMPTY);
            }
        }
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
