package dev.shunt.engine.shard;

import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.build.BuiltSegment;
import dev.shunt.engine.build.SavedRanges;
import dev.shunt.engine.build.ShuffledRows;
import dev.shunt.engine.exchange.Section;
import dev.shunt.engine.exchange.Sums;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.program.BackfillId;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.segment.Segment;
import dev.shunt.engine.segment.SegmentCatalog;
import dev.shunt.engine.segment.SegmentCursor;
import dev.shunt.engine.segment.SegmentIndex;
import dev.shunt.operator.BatchInput;
import dev.shunt.operator.PartShape;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One backfill on one shard.
 *
 * <p>A store is the sum of its inputs. So it equals what they gave at a snapshot plus all their changes since. From the epoch
 * that takes the snapshot, the changes wait in a {@link ChangeBuffer}. One later epoch <em>attaches</em> the built segments
 * on all shards, and the buffer is applied after that.
 *
 * <p>The snapshot is also kept as forks of the sources' spaces. Once a range of the scans has ended, those, the buffer and
 * the range's rows are recorded. A shard that is opened again then goes on from the very same snapshot with the very same
 * buffer, so the boundary between the two never moves. With no record, the spaces are garbage and the backfill starts anew.
 */
final class ShardBackfill {
    enum Phase {
        /** Its inputs get no changes, as the snapshot will have them. */
        WAITING,
        RUNNING,
        /** It ran in an earlier generation. Its changes are buffered, but its scans have yet to go on. */
        SUSPENDED,
        ATTACHED
    }

    /** A segment that the store takes as changes, and the position of the first row that it has yet to take. */
    private record Unapplied(int shape, int space, byte[] next) {}

    private final ShardState state;
    private final SpaceReconciler spaces;
    private final Deque<Unapplied> unapplied = new ArrayDeque<>();
    private final ChangeBuffer buffer;
    private Backfill backfill;
    private Phase phase = Phase.WAITING;
    /** Null unless it is running or suspended, and saves its ranges. */
    private RangeKeeper ranges;

    // For each shape while it runs. A space is 0 until the first block comes.
    private final int[] segmentSpaces;
    private final int[] blocksStored;

    /** {@code recorded} is null unless it was attached, and {@code saved} unless it had ranges saved. */
    ShardBackfill(Backfill backfill, ShardState state, SpaceReconciler spaces, byte[] recorded, byte[] saved) {
        this.backfill = backfill;
        this.state = state;
        this.spaces = spaces;
        segmentSpaces = new int[backfill.shapes().size()];
        blocksStored = new int[segmentSpaces.length];
        byte[] identity = identity();
        if (saved != null && Keys.startsWith(saved, identity)) {
            var in = new ByteReader(saved, identity.length);
            phase = Phase.SUSPENDED;
            buffer = new ChangeBuffer(state, spaces, in);
            ranges = new RangeKeeper(state, spaces, in);
            return;
        }
        if (saved != null) {
            state.delete(SpaceReconciler.BACKFILLS, StateReader.keyOf(rangesNumber(backfill.id())));
        }
        if (recorded == null) {
            buffer = new ChangeBuffer(state, spaces);
            return;
        }
        var in = new ByteReader(recorded);
        phase = Phase.ATTACHED;
        buffer = new ChangeBuffer(state, spaces, in);
        while (in.hasRemaining()) {
            unapplied.add(new Unapplied(in.readVarInt(), in.readInt(), in.readBytes(in.readVarInt())));
        }
    }

    /** The number of the record of its ranges. */
    static long rangesNumber(BackfillId id) {
        return ~id.number();
    }

    /** Ranges are of use only to the same inputs, in the same order, over the same stores. */
    private byte[] identity() {
        var out = new ByteWriter();
        out.writeVarLong(backfill.inputs().size());
        for (BatchInput input : backfill.inputs()) {
            Source source = input.input().flow().source();
            out.writeInt(input.input().fill().getAsInt());
            out.writeVarLong(backfill.shapes().indexOf(input.shape()));
            out.writeVarLong(backfill.sources().indexOf(source));
            source.stores().forEach(store -> out.writeInt(store.number()));
        }
        return out.toByteArray();
    }

    Backfill backfill() {
        return backfill;
    }

    /** Takes the same backfill from another program. */
    void recompiled(Backfill same) {
        if (!same.shapes().equals(backfill.shapes())
                || !Arrays.equals(same.fills().toArray(), backfill.fills().toArray())) {
            throw new IllegalStateException(same.id() + " was changed after it was planned");
        }
        backfill = same;
    }

    Phase phase() {
        return phase;
    }

    boolean isApplying() {
        return phase == Phase.ATTACHED && !(unapplied.isEmpty() && buffer.isEmpty());
    }

    boolean hasBuiltRowsLeft() {
        return !unapplied.isEmpty();
    }

    boolean isDone() {
        return phase == Phase.ATTACHED && !isApplying();
    }

    /** Those that belong to no store yet. */
    IntStream spaces() {
        return Stream.of(
                        Arrays.stream(segmentSpaces),
                        unapplied.stream().mapToInt(Unapplied::space),
                        rangeSpaces(),
                        IntStream.of(buffer.space()))
                .flatMapToInt(some -> some)
                .filter(space -> space != 0);
    }

    /** Those of them that it needs only until it is attached. Other backfills may share some. */
    IntStream rangeSpaces() {
        return ranges == null ? IntStream.empty() : ranges.spaces().filter(space -> space != 0);
    }

    /** {@code forks} is as in {@link SavedRanges}, or null if it is to save nothing. */
    void start(Map<Integer, Integer> forks) {
        phase = Phase.RUNNING;
        ranges = forks == null ? null : new RangeKeeper(state, spaces, forks);
    }

    SavedRanges resume() {
        phase = Phase.RUNNING;
        return ranges.finished();
    }

    void save(ShuffledRows rows) {
        if (ranges != null) {
            ranges.save(rows);
            if (!rows.points().isEmpty()) {
                record();
            }
        }
    }

    /** Stores the blocks that are ready, until they pass so many bytes. */
    void store(List<BuiltSegment> built, long mostBytes) {
        long bytes = 0;
        for (int shape = 0; shape < built.size(); shape++) {
            byte[] block;
            while (bytes < mostBytes && (block = built.get(shape).poll()) != null) {
                segmentSpaces[shape] = segmentSpaces[shape] == 0 ? spaces.create() : segmentSpaces[shape];
                state.put(segmentSpaces[shape], StateReader.keyOf(blocksStored[shape]++), block);
                bytes += block.length;
            }
        }
    }

    /** Stores the rest of the segments, and gives them to the store. Returns how many rows that put under it. */
    long attach(List<BuiltSegment> built) {
        store(built, Long.MAX_VALUE);
        StoreId store = backfill.target().store().id();
        var segments = new ArrayList<>(SegmentCatalog.read(state, store));
        long rows = 0;
        for (int shape = 0; shape < built.size(); shape++) {
            int space = segmentSpaces[shape];
            if (space == 0) {
                continue;
            }
            state.put(
                    space,
                    StateReader.keyOf(SegmentIndex.ENTRY),
                    built.get(shape).index().encode());
            if (backfill.asChanges()) {
                unapplied.add(new Unapplied(shape, space, Keys.EMPTY));
            } else {
                Segment segment = segment(shape, space);
                checkStandsAlone(segment, built.get(shape), segments);
                segments.add(segment);
                rows += built.get(shape).index().rows();
            }
        }
        segments.sort(Comparator.comparingInt(Segment::space));
        SegmentCatalog.write(state, store, segments);
        Arrays.fill(segmentSpaces, 0);
        if (ranges != null && ranges.hasFinishedRange()) {
            state.delete(SpaceReconciler.BACKFILLS, StateReader.keyOf(rangesNumber(backfill.id())));
        }
        ranges = null;
        phase = Phase.ATTACHED;
        record();
        return rows;
    }

    private void checkStandsAlone(Segment segment, BuiltSegment built, List<Segment> others) {
        boolean overlaps = others.stream()
                .anyMatch(other -> segment.accumulators().isEmpty()
                        || !Collections.disjoint(other.accumulators(), segment.accumulators()));
        if (overlaps || built.retracts()) {
            throw new IllegalStateException(
                    backfill.id() + " fills what is not empty, or retracts rows that were never given");
        }
    }

    private Segment segment(int shape, int space) {
        PartShape its = backfill.shapes().get(shape);
        return new Segment(space, its.rows().width(), its.accumulators());
    }

    /**
     * Takes an epoch's changes of the backfill's inputs, and adds to {@code sums} what the store is to apply now. That is
     * about {@code budget} rows beyond those that arrived, so the buffer shrinks however fast it is added to. Returns how
     * much of the budget it took.
     *
     * @param onlyBuiltRows whether the changes must wait, as some shard of this node applies built rows
     */
    long take(List<Section> arrived, long budget, boolean onlyBuiltRows, Sums sums) {
        if (isDone() && !onlyBuiltRows) {
            arrived.forEach(sums::add);
            return 0;
        }
        if (phase != Phase.ATTACHED || budget <= 0 || (onlyBuiltRows && !hasBuiltRowsLeft())) {
            buffer.append(arrived);
            if (!arrived.isEmpty()) {
                record();
            }
            return 0;
        }
        long free = arrived.stream().mapToLong(Section::partials).sum();
        long taken = 0;
        while (!unapplied.isEmpty() && taken < budget + free) {
            taken += apply(unapplied.removeFirst(), budget + free - taken, sums);
        }
        taken = Math.max(0, taken - free);
        if (!onlyBuiltRows) {
            taken += buffer.drain(arrived.stream().mapToLong(Section::length).sum(), budget - taken, sums);
        }
        if (isDone() && !onlyBuiltRows) {
            arrived.forEach(sums::add);
        } else {
            buffer.append(arrived);
        }
        record();
        return taken;
    }

    private long apply(Unapplied part, long mostRows, Sums sums) {
        PartShape shape = backfill.shapes().get(part.shape);
        SegmentCursor cursor =
                segment(part.shape, part.space).sweep(state, shape.rows().order());
        long rows = 0;
        for (cursor.seek(part.next); cursor.hasRow() && rows < mostRows; cursor.next(), rows++) {
            sums.add(shape, cursor);
        }
        if (cursor.hasRow()) {
            sums.announce(cursor);
            unapplied.addFirst(new Unapplied(part.shape, part.space, cursor.position()));
        } else {
            state.drop(part.space);
        }
        return rows;
    }

    private void recordRanges() {
        var out = new ByteWriter();
        out.writeBytes(identity());
        buffer.writeTo(out);
        ranges.writeTo(out);
        state.put(SpaceReconciler.BACKFILLS, StateReader.keyOf(rangesNumber(backfill.id())), out.toByteArray());
    }

    private void record() {
        if (phase != Phase.ATTACHED) {
            if (ranges != null && ranges.hasFinishedRange()) {
                recordRanges();
            }
            return;
        }
        var out = new ByteWriter();
        buffer.writeTo(out);
        for (Unapplied part : unapplied) {
            out.writeVarLong(part.shape);
            out.writeInt(part.space);
            out.writeVarLong(part.next.length);
            out.writeBytes(part.next);
        }
        state.put(SpaceReconciler.BACKFILLS, StateReader.keyOf(backfill.id().number()), out.toByteArray());
    }
}
