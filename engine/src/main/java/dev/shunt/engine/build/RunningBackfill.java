package dev.shunt.engine.build;

import dev.shunt.dataflow.Source;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.engine.program.Backfill;
import dev.shunt.engine.segment.SegmentIndex;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.value.LongValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;

/** One node's part in one backfill, from the epoch that starts it to the one that attaches it. Safe from any thread. */
final class RunningBackfill {
    private static final int MESSAGE_BYTES = 1 << 20;

    /** The messages to and from one other node. */
    private static final class Link {
        private final Map<Integer, Integer> unacknowledgedBytes = new HashMap<>();
        private final BitSet received = new BitSet();
        private int sent;
        private int stored;
        private int expected = -1;
    }

    final Backfill backfill;
    /** As in a {@link ScanGrant}. */
    final int migration;

    private final BulkBuilder builder;
    private final long epoch;
    private final Chunks chunks;
    private final Map<NodeId, Link> links = new TreeMap<>();
    private final Map<ShardId, List<SegmentSort>> sorts = new TreeMap<>();
    private final AtomicLong longFenceBytes = new AtomicLong();
    /** Null if no range of it is to be saved. */
    private final OpenRange range;

    /** What is sent after a range has ended must wait, on each peer, for the epoch that saves that range. */
    private volatile long rangeEpoch;

    private final Map<ScanId, ScanCount> counts = new TreeMap<>();
    private int reloadsLeft;
    private int scansLeft;
    private boolean sorting;
    private volatile boolean ended;
    private volatile RuntimeException failure;

    RunningBackfill(
            BulkBuilder builder, Backfill backfill, int migration, long epoch, boolean savesRanges, boolean resumes) {
        this.migration = migration;
        this.builder = builder;
        this.backfill = backfill;
        this.epoch = epoch;
        chunks = new Chunks(builder.resources, builder.chunkBytes);
        builder.peers.forEach(peer -> links.put(peer, new Link()));
        builder.led.forEach(shard -> sorts.put(
                shard,
                backfill.shapes().stream()
                        .map(shape -> new SegmentSort(builder, this, shape, chunks))
                        .toList()));
        int sources = backfill.sources().size();
        scansLeft = sources * builder.led.size();
        reloadsLeft = resumes ? builder.led.size() : 0;
        range = savesRanges ? new OpenRange(chunks, builder.led, sources) : null;
        rangeEpoch = epoch;
    }

    /** {@code byShard} has null for a shard that gets nothing. */
    void send(int segment, byte[][] byShard) {
        var leaving = new TreeMap<NodeId, List<ShuffleMessage.Part>>();
        for (int shard = 0; shard < byShard.length; shard++) {
            if (byShard[shard] == null) {
                continue;
            }
            var part = new ShuffleMessage.Part(segment, shard, byShard[shard]);
            NodeId leader = builder.leaders.get(shard);
            if (links.containsKey(leader)) {
                leaving.computeIfAbsent(leader, _ -> new ArrayList<>()).add(part);
                if (leaving.get(leader).stream()
                                .mapToLong(each -> each.chunk().length)
                                .sum()
                        >= MESSAGE_BYTES) {
                    sendRows(leader, leaving.remove(leader));
                }
            } else {
                store(part);
            }
        }
        leaving.forEach(this::sendRows);
    }

    private void sendRows(NodeId peer, List<ShuffleMessage.Part> parts) {
        ShuffleMessage message;
        synchronized (this) {
            if (ended) {
                return;
            }
            Link link = links.get(peer);
            message = new ShuffleMessage(ShuffleMessage.Kind.ROWS, rangeEpoch, backfill.id(), link.sent++, parts);
            link.unacknowledgedBytes.put(message.number(), message.chunkBytes());
            builder.unacknowledgedBytes.addAndGet(message.chunkBytes());
        }
        builder.resources.outbox().accept(peer, message.encode());
    }

    private void tell(NodeId peer, ShuffleMessage.Kind kind, int number) {
        builder.resources
                .outbox()
                .accept(peer, new ShuffleMessage(kind, rangeEpoch, backfill.id(), number, List.of()).encode());
    }

    private void store(ShuffleMessage.Part part) {
        var shard = new ShardId(part.shard());
        Chunks.Chunk chunk = sorts.get(shard).get(part.segment()).add(part.chunk());
        if (range != null) {
            synchronized (this) {
                range.received(shard, part.segment(), chunk);
            }
        }
    }

    /** Takes one of the {@link ShuffledRows#chunks} of an earlier generation. */
    void reload(ShardId shard, byte[] saved) {
        sorts.get(shard)
                .get(ByteBuffer.wrap(saved).getInt())
                .add(Arrays.copyOfRange(saved, Integer.BYTES, saved.length));
    }

    void reloadEnded() {
        synchronized (this) {
            reloadsLeft--;
        }
        sortIfComplete();
    }

    synchronized void count(Set<Integer> fills, ScanCount more) {
        fills.forEach(fill -> counts.merge(new ScanId(backfill.id().store(), fill), more, ScanCount::plus));
    }

    boolean savesRanges() {
        return range != null;
    }

    synchronized boolean isPausing() {
        return range != null && !ended && range.isPausing();
    }

    synchronized boolean awaits(ScanTask scan) {
        return isPausing() && range.awaits(scan);
    }

    /** The scan has sent all that the rows before the point give, and nothing else. */
    synchronized void reached(ScanTask scan, ShardId shard, Source source, ScanPoint point) {
        if (range != null) {
            range.reached(scan, shard, backfill.sources().indexOf(source), point);
        }
    }

    synchronized long bytesToSave() {
        return range == null || sorting ? 0 : range.bytesToSave();
    }

    synchronized RangeStatus rangeStatus(long mostBytes) {
        boolean paused = isPausing()
                && range.hasPaused(scansLeft)
                && bytesToSave() <= mostBytes
                && links.values().stream().allMatch(link -> link.unacknowledgedBytes.isEmpty());
        return new RangeStatus(
                new TreeSet<>(paused ? Set.of(backfill.id()) : Set.of()),
                new TreeSet<>(scansLeft > 0 ? Set.of(backfill.id()) : Set.of()),
                new TreeMap<>(counts));
    }

    /** What each shard is to save in an epoch that advances the backfills. */
    synchronized Map<ShardId, ShuffledRows> advanceRange(long next, BuildOrder order, long mostBytes) {
        if (range == null || ended) {
            return Map.of();
        }
        if (order.agreed().endedRanges().contains(backfill.id())) {
            if (sorting || !range.hasPaused(scansLeft)) {
                throw new IllegalStateException("A range of " + backfill.id() + " was to be saved before its end");
            }
            rangeEpoch = next;
            return range.takeRest();
        }
        if (order.endsRanges().orElse(false)) {
            range.pause();
        }
        return sorting ? Map.of() : range.takePart(mostBytes);
    }

    void scanEnded() {
        var counts = new TreeMap<NodeId, Integer>();
        synchronized (this) {
            if (--scansLeft == 0) {
                links.forEach((peer, link) -> counts.put(peer, link.sent));
            }
        }
        counts.forEach((peer, count) -> tell(peer, ShuffleMessage.Kind.END, count));
        sortIfComplete();
    }

    void receive(NodeId from, ShuffleMessage message) {
        Link link = links.get(from);
        if (message.epoch() < epoch || link == null) {
            return;
        }
        switch (message.kind()) {
            case ROWS -> receiveRows(from, link, message);
            case END -> expect(link, message.number());
            case ACKNOWLEDGEMENT -> acknowledged(link, message.number());
        }
        sortIfComplete();
    }

    private void receiveRows(NodeId from, Link link, ShuffleMessage message) {
        synchronized (this) {
            if (link.received.get(message.number())) {
                return;
            }
            link.received.set(message.number());
        }
        message.parts().forEach(this::store);
        synchronized (this) {
            link.stored++;
        }
        tell(from, ShuffleMessage.Kind.ACKNOWLEDGEMENT, message.number());
    }

    private synchronized void expect(Link link, int messages) {
        link.expected = messages;
    }

    private synchronized void acknowledged(Link link, int number) {
        Integer bytes = link.unacknowledgedBytes.remove(number);
        builder.unacknowledgedBytes.addAndGet(bytes == null ? 0 : -bytes);
    }

    private void sortIfComplete() {
        synchronized (this) {
            if (sorting
                    || scansLeft > 0
                    || reloadsLeft > 0
                    || links.values().stream().anyMatch(link -> link.stored != link.expected)) {
                return;
            }
            sorting = true;
        }
        sorts.values().forEach(own -> own.forEach(SegmentSort::start));
    }

    /** An index stays in memory, and has a whole position for each block. Long rows have a block each, so it would hold them all. */
    SegmentIndex counted(SegmentIndex index) {
        long bytes = Arrays.stream(index.fences())
                .mapToLong(fence -> LongValues.beyondOrdinary(fence.length))
                .sum();
        // A merge makes each again.
        long most = builder.resources.limit().bytes() / 2;
        if (longFenceBytes.addAndGet(bytes) > most) {
            throw StoreFailure.indivisible(
                    List.of(backfill.target().store().id()),
                    "its rows are so long that their index needs over %d MB of a node's memory".formatted(most >> 20));
        }
        return index;
    }

    List<BuiltSegment> segments(ShardId shard) {
        return sorts.get(shard).stream().map(SegmentSort::result).toList();
    }

    /** The size of the blocks that wait for an epoch, on the shard that has most. */
    long mostWaitingBytes() {
        return sorts.keySet().stream()
                .mapToLong(shard -> segments(shard).stream()
                        .mapToLong(BuiltSegment::waitingBytes)
                        .sum())
                .max()
                .orElse(0);
    }

    boolean isSorted() {
        return sorts.values().stream()
                .flatMap(List::stream)
                .allMatch(sort -> sort.result().index() != null);
    }

    void fail(RuntimeException cause) {
        if (!ended) {
            failure = cause;
            end();
        }
    }

    Optional<RuntimeException> failure() {
        return Optional.ofNullable(failure);
    }

    boolean hasEnded() {
        return ended;
    }

    void end() {
        synchronized (this) {
            ended = true;
            links.values()
                    .forEach(link -> List.copyOf(link.unacknowledgedBytes.keySet())
                            .forEach(number -> acknowledged(link, number)));
        }
        chunks.close();
    }
}
