package dev.shunt.upgrade.released;

import dev.shunt.upgrade.released.CommittedTail.FileOfLoad;
import dev.shunt.upgrade.released.ReleasedState.SourcePosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A load that is committed, but enters the order of writes only a few slices at a time, with other transactions in between.
 *
 * <p>From feature level 2 on it locks its keys, so their order does not matter. At level 1, a later change within the bounds of its
 * keys waits in its queue, so that it wins. A load may also reserve its place before it has its rows.
 */
final class OldLargeLoad {
    /**
     * @param rows absent while the load has only reserved its place, and all keys within the bounds are locked
     * @param source whose offset the load has moved
     * @param blind whether it gives way: a later change of one of its keys is let in, and is overwritten by it
     */
    record Locks(
            long load,
            List<OldKeys.Bounds> bounds,
            Optional<OldPortion.Manifest> rows,
            Optional<String> source,
            Optional<Boolean> blind) {
        static Locks of(long load, List<OldKeys.Bounds> bounds, Optional<OldPortion.Manifest> rows) {
            return new Locks(load, bounds, rows, Optional.empty(), Optional.empty());
        }

        /** Whether the transaction writes or depends on a key that may be locked. */
        boolean areContestedBy(List<OldPortion.Packed> blocks, OldWrites.Terms terms) {
            boolean writes = terms.load().isPresent() || blocks.getFirst().rows() > 0;
            return (writes
                            && source.isPresent()
                            && source.equals(terms.sourceOffset().map(SourcePosition::name)))
                    || blocks.stream()
                            .flatMap(block -> block.writes().stream())
                            .anyMatch(write -> OldKeys.Bounds.of(write).overlapsAny(bounds))
                    || terms.reads().tables().stream()
                            .anyMatch(read -> read.bounds().overlapsAny(bounds)
                                    && (!read.listed() || terms.reads().hashes().length > 0))
                    || terms.load()
                            .filter(other -> other.keys().overlaps(bounds)
                                    && other.keys()
                                            .hashes()
                                            .map(all -> all.length > 0)
                                            .orElse(true))
                            .isPresent();
        }
    }

    record Loading(List<Integer> tables) {}

    /** {@code awaited} is the load that has reserved this place within {@code reserved}, until it commits or is abandoned. */
    record SavedLoad(
            Loading progress,
            List<OldKeys.Bounds> bounds,
            List<OldPortion> queue,
            Optional<Long> awaited,
            List<OldKeys.Bounds> reserved,
            Optional<Locks> locks) {}

    private final List<Integer> tables;
    private final List<OldKeys.Bounds> reserved;
    private final Deque<OldPortion> queue;
    private List<OldKeys.Bounds> bounds;
    private Optional<Long> awaited;
    private Optional<Locks> locks;

    OldLargeLoad(SavedLoad saved) {
        tables = saved.progress.tables;
        reserved = saved.reserved;
        queue = new ArrayDeque<>(saved.queue);
        bounds = saved.bounds;
        awaited = saved.awaited;
        locks = saved.locks;
    }

    static OldLargeLoad committed(OldPortion.Manifest load, Optional<Locks> locks) {
        List<OldKeys.Bounds> bounds = load.keys().bounds();
        return new OldLargeLoad(
                new SavedLoad(tablesOf(bounds), bounds, load.portions(), Optional.empty(), List.of(), locks));
    }

    static OldLargeLoad reserving(OldStep.ReserveLoad step) {
        return new OldLargeLoad(new SavedLoad(
                tablesOf(step.bounds()),
                step.bounds(),
                List.of(),
                Optional.of(step.load()),
                step.bounds(),
                step.twinned()
                        .filter(twinned -> twinned)
                        .map(_ -> Locks.of(step.load(), step.bounds(), Optional.empty()))));
    }

    private static Loading tablesOf(List<OldKeys.Bounds> bounds) {
        return new Loading(bounds.stream().map(OldKeys.Bounds::table).toList());
    }

    Optional<Locks> locks() {
        return locks;
    }

    Optional<Long> awaited() {
        return awaited;
    }

    Stream<OldPortion> queued() {
        return queue.stream();
    }

    /** Those from which a coordinator learnt which keys are locked, and so kept even after a checkpoint held their rows. */
    Stream<FileOfLoad> filesOfLockedKeys() {
        return locks
                .flatMap(held -> held.rows.filter(
                        rows -> held.blind.orElse(false) || rows.keys().hashes().isEmpty()))
                .stream()
                .flatMap(OldPortion.Manifest::files);
    }

    boolean hasEnded() {
        return queue.isEmpty() && awaited.isEmpty();
    }

    boolean hasReserved(OldKeys.Touched keys) {
        return keys.bounds().stream().allMatch(used -> reserved.stream().anyMatch(kept -> kept.contains(used)));
    }

    /** Ends the reservation, with the rows of its load or with none. They go before all that has waited. */
    void stopWaiting(Optional<OldPortion.Manifest> rows) {
        locks = locks.map(held ->
                Locks.of(held.load, rows.map(load -> load.keys().bounds()).orElse(List.of()), rows));
        rows.ifPresent(load -> load.portions().reversed().forEach(queue::addFirst));
        queue.add(OldPortion.EMPTY);
        awaited = Optional.empty();
    }

    boolean canBeFollowedBy(OldPortion.Manifest other) {
        return !mustDefer(other.keys())
                || tables.containsAll(tablesOf(other.keys().bounds()).tables);
    }

    /** Gives the part of another transaction's changes that goes ahead, and keeps the rest. */
    OldPortion follow(List<CommittedTail.RowWrite> writes) {
        Map<Boolean, List<CommittedTail.RowWrite>> waits = writes.stream()
                .collect(Collectors.partitioningBy(
                        write -> locks.isEmpty() && OldKeys.Bounds.of(write).overlapsAny(bounds)));
        if (!waits.get(true).isEmpty()) {
            queue.add(OldPortion.of(OldPortion.Packed.of(waits.get(true))));
        }
        return OldPortion.of(OldPortion.Packed.of(waits.get(false)));
    }

    /** The same for another load. One that is kept still gives an empty portion, to have a commit point of its own. */
    List<OldPortion> follow(OldPortion.Manifest other) {
        if (!mustDefer(other.keys())) {
            return other.portions();
        }
        bounds = OldKeys.Bounds.around(Stream.concat(bounds.stream(), other.keys().bounds().stream()));
        queue.addAll(other.portions());
        return List.of(OldPortion.EMPTY);
    }

    /** Gives what is next, or so many rows of it if it is a slice with more. */
    OldPortion release(long mostRows) {
        OldPortion next = queue.remove();
        if (next.changes().rows() > 0 || next.rows() <= mostRows) {
            return next;
        }
        OldPortion.Span span = next.span();
        queue.addFirst(next.between(span.from() + mostRows, span.to()));
        return next.between(span.from(), span.from() + mostRows);
    }

    private boolean mustDefer(OldKeys.Touched keys) {
        return locks.isEmpty() && keys.overlaps(bounds);
    }
}
