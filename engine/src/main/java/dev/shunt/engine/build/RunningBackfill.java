package dev.shunt.engine.build;

import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.ShardGuard;
import dev.shunt.engine.guard.StoreFailure;
import dev.shunt.engine.program.Backfill;
import dev.shunt.operator.PartShape;
import dev.shunt.topology.NodeId;
import dev.shunt.trace.Run;
import dev.shunt.trace.RunStore;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in one backfill, from the epoch that starts it to the one that attaches it. Safe from any thread. */
final class RunningBackfill {
    /** At debug, it tells scripts/where-time-goes when this node ended each phase. */
    private static final Logger LOG = LoggerFactory.getLogger(RunningBackfill.class);

    final Backfill backfill;
    final List<PartShape> parts;

    /** As in a {@link ScanGrant}. */
    final int migration;

    private final BulkBuilder builder;
    private final long firstEpoch;
    private final ShuffleLinks links;
    private final Map<Integer, BuiltShard> shards = new ConcurrentSkipListMap<>();

    // What a change under the lock has made due. It is done once the lock is free.
    private final List<BuildTask> dueTasks = new ArrayList<>();
    private final List<Runnable> dueCalls = new ArrayList<>();

    private ScanRange open;

    /** The range before the open one, until an epoch is told to save it. */
    private ScanRange closed;

    /** The range that the shards save in this epoch. */
    private ScanRange saving;

    private boolean rangeEnded;
    private int scansLeft;
    private boolean finishing;
    private volatile boolean ended;
    private volatile RuntimeException failure;

    RunningBackfill(BulkBuilder builder, Backfill backfill, int migration, long epoch) {
        this.builder = builder;
        this.backfill = backfill;
        this.migration = migration;
        firstEpoch = epoch;
        parts = backfill.parts();
        links = new ShuffleLinks(builder.memory);
        open = new ScanRange(epoch);
        scansLeft = backfill.passes().size() * builder.led.size();
        LOG.debug("began {}", backfill.id());
    }

    void start(int shard, ShardSnapshot snapshot) {
        change(() -> {
            shards.put(shard, new BuiltShard(snapshot, builder.memory));
            open.startAt(shard, snapshot.saved().points());
        });
        if (ended) {
            new BuiltShard(snapshot, builder.memory).close();
        }
    }

    /** Null until the shard has started it. */
    BuiltShard built(int shard) {
        return shards.get(shard);
    }

    /** For runs that no checkpoint will hold. They may be of any shard's rows. */
    RunStore temporaryRuns() {
        return shards.values().iterator().next().snapshot.temporaryRuns();
    }

    WorkContext newWork() {
        return builder.resources.pool().child("the backfill of " + backfill.store(), Long.MAX_VALUE);
    }

    /** @param next the key after the piece, or null if it is its scan's last */
    synchronized ScanRange pieceBegan(int shard, int pass, byte[] next) {
        ScanPoint[] points = open.points.get(shard);
        if (!ended) {
            points[pass] = new ScanPoint(next, points[pass].rowsRead());
        }
        open.runningPieces++;
        scansLeft -= next == null ? 1 : 0;
        return open;
    }

    /** Whether a led shard has yet to deal some. */
    synchronized boolean hasPiecesLeft() {
        return scansLeft > 0;
    }

    /** It has sent all its rows. */
    void pieceEnded(ScanRange range, int shard, int pass, long rowsRead) {
        change(() -> {
            ScanPoint[] points = range.points.get(shard);
            points[pass] = new ScanPoint(points[pass].position(), points[pass].rowsRead() + rowsRead);
            range.runningPieces--;
            if (scansLeft == 0 && ranges().allMatch(each -> each.runningPieces == 0)) {
                LOG.debug("scanned {}", backfill.id());
            }
        });
    }

    /** {@code byShard} has null for a shard that gets nothing. */
    void shuffle(ScanRange range, int part, long piece, WeightedBatch[] byShard) {
        var leaving = new ArrayList<ShuffleMessage.Rows>();
        var staying = new TreeMap<Integer, Chunk>();
        for (int shard = 0; shard < byShard.length; shard++) {
            if (byShard[shard] != null && builder.peers.contains(builder.leaders.get(shard))) {
                leaving.add(new ShuffleMessage.Rows(part, shard, byShard[shard].pack()));
            } else if (byShard[shard] != null) {
                staying.put(
                        shard,
                        builder.memory.isCrowded()
                                ? Chunk.packed(piece, byShard[shard].pack())
                                : Chunk.local(piece, byShard[shard]));
            }
        }
        long messageBytes = builder.bytesOfAMessage();
        change(() -> {
            for (ShuffleMessage.Rows rows : leaving) {
                NodeId peer = builder.leaders.get(rows.shard());
                if (range.held.add(peer, rows) >= messageBytes) {
                    send(peer, range);
                }
            }
            staying.forEach((shard, chunk) -> pile(range, shard, part, chunk));
        });
        builder.relieve();
    }

    /** Sends the rows that are held for a peer, if there are any. */
    private void send(NodeId peer, ScanRange range) {
        List<ShuffleMessage.Rows> rows = range.held.take(peer);
        if (!rows.isEmpty()) {
            range.messagesSent.merge(peer, 1, Integer::sum);
            int number = links.send(peer, ShuffleMessage.bytesOf(rows), () -> {});
            dueCalls.add(message(peer, ShuffleMessage.Kind.ROWS, range, number, rows));
        }
    }

    /**
     * Sends rows of borrowed pieces, perhaps to this node itself.
     *
     * @param range the lender's, which need not be open here
     * @return completes once they are in that range at the peer, or nobody wants them any more
     */
    CompletableFuture<Void> sendBorrowed(NodeId peer, long range, List<ShuffleMessage.Rows> rows) {
        var delivered = new CompletableFuture<Void>();
        change(() -> {
            int number = links.send(peer, ShuffleMessage.bytesOf(rows), () -> delivered.complete(null));
            var message =
                    new ShuffleMessage(ShuffleMessage.Kind.BORROWED_ROWS, range, range, backfill.id(), number, rows);
            dueCalls.add(() -> builder.send(peer, message));
        });
        return ended ? CompletableFuture.completedFuture(null) : delivered;
    }

    private Runnable message(
            NodeId peer, ShuffleMessage.Kind kind, ScanRange range, int number, List<ShuffleMessage.Rows> rows) {
        var message = new ShuffleMessage(kind, open.epoch, range.epoch, backfill.id(), number, rows);
        return () -> builder.send(peer, message);
    }

    void receive(NodeId from, ShuffleMessage message) {
        List<Chunk> chunks = message.rows().stream()
                .map(some -> Chunk.packed(0, some.packed()))
                .toList();
        change(() -> {
            Optional<ScanRange> range =
                    ranges().filter(each -> each.epoch == message.range()).findFirst();
            switch (message.kind()) {
                case ROWS, BORROWED_ROWS -> range.ifPresent(its -> receiveRows(from, its, message, chunks));
                case END -> range.ifPresent(its -> its.messagesExpected.put(from, message.number()));
                case ACKNOWLEDGEMENT -> {
                    if (message.range() >= firstEpoch) {
                        dueCalls.add(links.acknowledged(from, message.number()));
                    }
                }
            }
        });
        builder.relieve();
    }

    private void receiveRows(NodeId from, ScanRange range, ShuffleMessage message, List<Chunk> chunks) {
        if (!links.isNew(from, message.number())) {
            return;
        }
        for (int index = 0; index < chunks.size(); index++) {
            ShuffleMessage.Rows rows = message.rows().get(index);
            pile(range, rows.shard(), rows.part(), chunks.get(index));
        }
        if (message.kind() == ShuffleMessage.Kind.ROWS) {
            range.messagesReceived.merge(from, 1, Integer::sum);
        }
        Runnable answer = message(from, ShuffleMessage.Kind.ACKNOWLEDGEMENT, range, message.number(), List.of());
        dueCalls.add(() -> builder.memory.whenThereIsRoom(answer));
    }

    private void pile(ScanRange range, int shard, int part, Chunk chunk) {
        ChunkPile pile = range.pile(shard, part);
        pile.add(chunk);
        builder.memory.piled(chunk.bytes());
        if (pile.unpackedBytes >= builder.memory.mostBytesOfASort()
                || pile.rows >= 16L * builder.resources.sizes().bufferRows()) {
            sort(pile);
        }
    }

    private void sort(ChunkPile pile) {
        pile.range.beginSort(pile);
        builder.memory.queued(pile);
        dueTasks.add(new SortTask(builder.memory, this, pile));
    }

    private Stream<ScanRange> ranges() {
        return Stream.of(closed, open).filter(Objects::nonNull);
    }

    private Optional<ChunkPile> largestPile() {
        return ranges().flatMap(range -> range.piles().stream()).max(Comparator.comparingLong(pile -> pile.bytes));
    }

    synchronized long bytesOfLargestPile() {
        return largestPile().map(pile -> pile.bytes).orElse(0L);
    }

    void sortLargestPile() {
        change(() -> largestPile().ifPresent(this::sort));
    }

    void sorted(ChunkPile pile, Run run) {
        change(() -> {
            shards.get(pile.shard).add(pile.range, parts.get(pile.part), run);
            pile.range.runningSorts--;
        });
    }

    /** One more shard has its result. */
    void finished() {
        if (isComputed()) {
            LOG.debug("computed {}", backfill.id());
            builder.announce();
        }
    }

    /** Makes a change under the lock, unless the backfill has ended, and then does all that follows from it. */
    private void change(Runnable change) {
        List<BuildTask> tasks;
        List<Runnable> calls;
        synchronized (this) {
            if (ended) {
                return;
            }
            change.run();
            if (!ended) {
                review();
            }
            tasks = List.copyOf(dueTasks);
            calls = List.copyOf(dueCalls);
            dueTasks.clear();
            dueCalls.clear();
        }
        calls.forEach(Runnable::run);
        if (!tasks.isEmpty()) {
            builder.scheduler.addFirst(tasks);
        }
    }

    private void review() {
        if (closed != null && !rangeEnded && complete(closed)) {
            rangeEnded = true;
            dueCalls.add(builder::announce);
        }
        if (scansLeft == 0 && complete(open) && (closed == null || rangeEnded) && !finishing) {
            finishing = true;
            shards.values().forEach(shard -> dueTasks.add(new FinishTask(this, shard)));
        }
    }

    /** Takes a range in which no more pieces begin here as far as it can go. Returns whether all its rows are in runs. */
    private boolean complete(ScanRange range) {
        if (!range.sent && range.runningPieces == 0) {
            range.sent = true;
            builder.peers.forEach(peer -> send(peer, range));
            builder.peers.forEach(peer -> dueCalls.add(message(
                    peer, ShuffleMessage.Kind.END, range, range.messagesSent.getOrDefault(peer, 0), List.of())));
        }
        if (range.hasAllRows(builder.peers)) {
            range.piles().forEach(this::sort);
        }
        return range.isSorted(builder.peers);
    }

    /** Every node is told the same at the start of each epoch, so they all have the same ranges. */
    void beginEpoch(long epoch, BuildOrder order) {
        change(() -> {
            saving = null;
            if (order.advances() && order.agreed().endedRanges().contains(backfill.id())) {
                if (!rangeEnded) {
                    throw new IllegalStateException("A range of " + backfill.id() + " was to be saved before its end");
                }
                saving = closed;
                closed = null;
                rangeEnded = false;
            }
            if (order.closingRanges().contains(backfill.id()) && closed == null) {
                closed = open;
                open = open.next(epoch);
            }
        });
    }

    synchronized Optional<SavedRanges> save(int shard, SavedRanges before) {
        return Optional.ofNullable(saving).map(range -> shards.get(shard).save(range, range.points.get(shard), before));
    }

    record Start(int migration, long epoch) {}

    Start startedWith() {
        return new Start(migration, firstEpoch);
    }

    synchronized boolean hasEndedRange() {
        return rangeEnded;
    }

    synchronized boolean isComputed() {
        return finishing && shards.values().stream().allMatch(shard -> shard.result != null);
    }

    void fail(Throwable cause) {
        change(() -> {
            List<StoreId> store = List.of(backfill.store());
            failure = cause instanceof WorkFailure.OutOfMemory lack
                    ? StoreFailure.indivisible(
                            store,
                            lack.indivisible().orElse("building it") + " needs more memory than a node has for it")
                    : ShardGuard.attribute(store, cause);
            stop();
            dueCalls.add(builder::announce);
        });
    }

    Optional<RuntimeException> failure() {
        return Optional.ofNullable(failure);
    }

    boolean hasEnded() {
        return ended;
    }

    void end() {
        change(this::stop);
    }

    /** The scheduler drops its sorts, which frees their chunks. */
    private void stop() {
        ended = true;
        dueCalls.addAll(links.forget());
        ranges().flatMap(range -> range.piles().stream()).forEach(this::sort);
        shards.values().forEach(shard -> dueCalls.add(shard::close));
    }
}
