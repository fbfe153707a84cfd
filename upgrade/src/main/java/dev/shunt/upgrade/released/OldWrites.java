package dev.shunt.upgrade.released;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.upgrade.released.CommittedTail.FileOfLoad;
import dev.shunt.upgrade.released.ReleasedState.SourcePosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides each transaction once, as the old log did, and keeps those that commit until a checkpoint holds them. */
final class OldWrites {
    private static final int GATEWAYS_KEPT = 2_000;

    record TransactionId(long gateway, long sequence) {}

    /**
     * One piece of a transaction. The last has the terms on which it commits.
     *
     * @param oldestOpen no transaction of its gateway with a lower sequence number is still being tried
     */
    record Piece(
            TransactionId transaction,
            long oldestOpen,
            int index,
            OldPortion.Packed changes,
            Optional<Terms> commitIf) {
        private Optional<OldPortion.Manifest> load() {
            return commitIf.flatMap(Terms::load);
        }
    }

    /** {@code tables} are the fingerprints of those that its rows were checked against. */
    record Terms(
            long[] tables,
            OldKeys.Reads reads,
            Optional<SourcePosition> sourceOffset,
            Optional<OldPortion.Manifest> load,
            Optional<Deleted> deletions) {
        /** Whether it only overwrites rows and depends on none. */
        private boolean isBlind() {
            return reads.tables().isEmpty()
                    && sourceOffset.isEmpty()
                    && deletions
                            .filter(all -> all.keys.bounds().isEmpty()
                                    && all.counted.tables().isEmpty())
                            .isPresent();
        }
    }

    /** It does not commit if one of the {@code counted} keys has been deleted since it was read. */
    record Deleted(OldKeys.Touched keys, OldKeys.Reads counted) {}

    /** What holds for all the pieces in one entry of the log. */
    record Rules(
            OldStep.AcceptWrites step, Set<Long> liveTables, Predicate<FileOfLoad> isDurable, boolean mayGiveWay) {}

    record SavedWrites(
            SavedBacklog backlog,
            OldKeys.SavedKeys recentKeys,
            List<SavedGateway> outcomes,
            List<Unfinished> staged,
            List<SourceMove> sourceOffsets,
            SavedLoads loads,
            Optional<OldLargeLoad.SavedLoad> largeLoad,
            Optional<OldKeys.SavedKeys> recentDeletions) {}

    record SavedBacklog(long start, List<SavedPiece> pieces) {}

    record SavedPiece(OldPortion writes) {}

    record SavedGateway(long id, long oldestOpen, Map<Long, JsonNode> outcomes) {}

    record Unfinished(TransactionId transaction, List<OldPortion.Packed> blocks) {}

    record SourceMove(SourcePosition sourceOffset) {}

    record SavedLoads(long last, List<Long> open) {}

    /** The transactions that one run of one node may still ask about, so that a retry applies once. */
    private record Sender(long oldestOpen, SortedSet<Long> decided) {}

    /** A commit point counts these, from {@link #start} on. */
    private final List<OldPortion> backlog = new ArrayList<>();

    private final LinkedHashMap<Long, Sender> gateways = new LinkedHashMap<>();
    private final Map<TransactionId, List<OldPortion.Packed>> staged = new HashMap<>();
    private final Map<String, SourcePosition> sources = new TreeMap<>();
    private final Set<Long> openLoads = new HashSet<>();
    private long start;
    private long lastLoad;
    private OldKeys recentKeys = new OldKeys(0);

    /** From the first commit that lists its deletions. */
    private Optional<OldKeys> recentDeletions = Optional.empty();

    private Optional<OldLargeLoad> largeLoad = Optional.empty();

    OldWrites() {}

    OldWrites(SavedWrites saved) {
        saved.backlog.pieces.forEach(piece -> backlog.add(piece.writes));
        saved.outcomes.forEach(gateway ->
                gateways.put(gateway.id, new Sender(gateway.oldestOpen, new TreeSet<>(gateway.outcomes.keySet()))));
        saved.staged.forEach(partial -> staged.put(partial.transaction, partial.blocks));
        saved.sourceOffsets.forEach(move -> sources.put(move.sourceOffset.name(), move.sourceOffset));
        openLoads.addAll(saved.loads.open);
        start = saved.backlog.start;
        lastLoad = saved.loads.last;
        recentKeys = new OldKeys(saved.recentKeys);
        recentDeletions = saved.recentDeletions.map(OldKeys::new);
        largeLoad = saved.largeLoad.map(OldLargeLoad::new);
    }

    List<SourcePosition> sources() {
        return List.copyOf(sources.values());
    }

    /** What still waits in a large load's queue is committed too, and would have come next. */
    CommittedTail tail(Set<Integer> tables) {
        return new CommittedTail(committed().flatMap(OldPortion::runs).toList(), tables, end());
    }

    /** Those of the committed loads that the cluster still had to keep. */
    Stream<FileOfLoad> files() {
        return Stream.concat(
                largeLoad.stream().flatMap(OldLargeLoad::filesOfLockedKeys),
                committed().flatMap(portion -> portion.files().stream()));
    }

    private Stream<OldPortion> committed() {
        return Stream.concat(backlog.stream(), largeLoad.stream().flatMap(OldLargeLoad::queued));
    }

    private long end() {
        return start + backlog.size();
    }

    void trimTo(long point) {
        backlog.subList(0, Math.toIntExact(point - start)).clear();
        start = point;
    }

    void abandon(TransactionId transaction) {
        staged.remove(transaction);
    }

    boolean openLoad(long load) {
        boolean isNew = load > lastLoad;
        lastLoad = Math.max(lastLoad, load);
        return isNew && openLoads.add(load);
    }

    boolean abandonLoad(long load) {
        if (isReserving(load)) {
            largeLoad.orElseThrow().stopWaiting(Optional.empty());
        }
        return openLoads.remove(load);
    }

    boolean hasLargeLoad() {
        return largeLoad.isPresent();
    }

    void endLargeLoad() {
        largeLoad.flatMap(OldLargeLoad::awaited).ifPresent(this::abandonLoad);
        advanceLoad(Long.MAX_VALUE, false);
    }

    boolean reserve(OldStep.ReserveLoad step) {
        if (largeLoad.isEmpty() && openLoads.contains(step.load())) {
            largeLoad = Optional.of(OldLargeLoad.reserving(step));
            backlog.add(OldPortion.EMPTY);
            recentKeys.add(end(), new OldKeys.Touched(step.bounds(), Optional.empty()));
        }
        return isReserving(step.load());
    }

    /** Moves about so many rows of the large load into the backlog, or all that are left. */
    void advanceLoad(long rows, boolean dividing) {
        for (long moved = 0;
                moved < rows
                        && largeLoad.filter(load -> load.awaited().isEmpty()).isPresent(); ) {
            OldLargeLoad load = largeLoad.orElseThrow();
            backlog.add(load.release(dividing ? rows - moved : Long.MAX_VALUE));
            moved += backlog.getLast().rows();
            if (load.hasEnded()) {
                load.locks()
                        .flatMap(OldLargeLoad.Locks::rows)
                        .ifPresent(locked -> recentKeys.add(end(), locked.keys()));
                largeLoad = Optional.empty();
            }
        }
    }

    void accept(Piece part, Rules rules) {
        Sender sender = senderOf(part);
        long sequence = part.transaction.sequence;
        boolean hasReserved =
                part.load().filter(load -> isReserving(load.load())).isPresent();
        var blocks = new ArrayList<>(staged.getOrDefault(part.transaction, List.of()));
        if (sequence < sender.oldestOpen
                || sender.decided.contains(sequence)
                || (!hasReserved && mustWait(part, rules))
                || part.index > blocks.size()) {
            return;
        } else if (part.index == blocks.size()) {
            blocks.add(part.changes);
        }
        if (part.commitIf.isEmpty()) {
            staged.put(part.transaction, blocks);
            return;
        }
        Terms terms = part.commitIf.get();
        Optional<OldLargeLoad.Locks> locks = largeLoad.flatMap(OldLargeLoad::locks);
        Optional<OldStep.Clearance> clearance = locks.flatMap(held -> rules.step.cleared().orElse(List.of()).stream()
                .filter(cleared -> cleared.transaction().equals(part.transaction) && cleared.load() == held.load())
                .findFirst());
        if (!hasReserved
                && clearance.isEmpty()
                && locks.filter(held -> held.areContestedBy(blocks, terms)).isPresent()) {
            return;
        }
        staged.remove(part.transaction);
        sender.decided.add(sequence);
        if (terms.deletions.filter(this::needsRecount).isEmpty()) {
            decide(
                    blocks,
                    terms,
                    clearance.flatMap(OldStep.Clearance::overwritten).orElse(Set.of()),
                    hasReserved,
                    rules);
        }
    }

    private void decide(
            List<OldPortion.Packed> blocks, Terms terms, Set<Long> overwritten, boolean hasReserved, Rules rules) {
        boolean commits = terms.load
                        .map(load ->
                                openLoads.remove(load.load()) && load.files().allMatch(rules.isDurable))
                        .orElse(true)
                && Arrays.stream(terms.tables).allMatch(rules.liveTables::contains)
                && (hasReserved
                        ? largeLoad
                                .orElseThrow()
                                .hasReserved(terms.load.orElseThrow().keys())
                        : (!recentKeys.conflictsWith(terms.reads)
                                && terms.sourceOffset.map(this::isNext).orElse(true)));
        if (commits) {
            if (hasReserved) {
                backlog.add(OldPortion.EMPTY);
            } else {
                append(blocks, terms, overwritten, rules);
            }
            recentDeletions.ifPresent(recent -> deletedBy(blocks, terms)
                    .filter(keys -> !keys.bounds().isEmpty())
                    .forEach(keys -> recent.add(end(), keys)));
        }
        if (hasReserved) {
            largeLoad.orElseThrow().stopWaiting(terms.load.filter(_ -> commits));
        }
    }

    /** A source that only notes its position takes no commit point. */
    private void append(List<OldPortion.Packed> blocks, Terms terms, Set<Long> overwritten, Rules rules) {
        if (terms.load.isPresent()) {
            append(terms.load.get(), terms, rules);
        } else if (terms.sourceOffset.isEmpty() || blocks.getFirst().rows() > 0) {
            blocks.forEach(block -> append(block, overwritten));
        }
        terms.sourceOffset.ifPresent(position -> sources.put(position.name(), position));
    }

    /** Changes of the {@code overwritten} keys were only for those who read before the large load had ended. */
    private void append(OldPortion.Packed block, Set<Long> overwritten) {
        List<CommittedTail.RowWrite> writes = block.writes();
        backlog.add(largeLoad
                .map(load -> load.follow(writes.stream()
                        .filter(write -> !overwritten.contains(OldKeys.hashOf(write)))
                        .toList()))
                .orElse(OldPortion.of(block)));
        recentKeys.add(end(), OldKeys.Touched.by(writes));
    }

    private void append(OldPortion.Manifest load, Terms terms, Rules rules) {
        if (load.rows() >= rules.step.largeRows()) {
            largeLoad = Optional.of(OldLargeLoad.committed(
                    load,
                    rules.step
                            .cleared()
                            .map(_ -> new OldLargeLoad.Locks(
                                    load.load(),
                                    load.keys().bounds(),
                                    Optional.of(load),
                                    terms.sourceOffset.map(SourcePosition::name),
                                    Optional.of(rules.mayGiveWay && terms.isBlind())))));
            backlog.add(OldPortion.EMPTY);
        } else {
            backlog.addAll(largeLoad.map(large -> large.follow(load)).orElseGet(load::portions));
        }
        recentKeys.add(end(), load.keys());
    }

    /** Forgets what the piece's gateway is done with. */
    private Sender senderOf(Piece part) {
        Sender known = gateways.getOrDefault(part.transaction.gateway, new Sender(0, new TreeSet<>()));
        var sender = new Sender(Math.max(known.oldestOpen, part.oldestOpen), known.decided);
        sender.decided.headSet(sender.oldestOpen).clear();
        gateways.putLast(part.transaction.gateway, sender);
        if (gateways.size() > GATEWAYS_KEPT) {
            gateways.pollFirstEntry();
        }
        return sender;
    }

    /** Whether the piece commits a load that cannot follow the large one until that has ended. */
    private boolean mustWait(Piece part, Rules rules) {
        return largeLoad.isPresent()
                && part.load()
                        .filter(load -> openLoads.contains(load.load()))
                        .filter(load -> load.rows() >= rules.step.largeRows()
                                || !largeLoad.get().canBeFollowedBy(load))
                        .isPresent();
    }

    private boolean isReserving(long load) {
        return largeLoad.flatMap(OldLargeLoad::awaited).equals(Optional.of(load));
    }

    private boolean isNext(SourcePosition position) {
        return position.version()
                == Optional.ofNullable(sources.get(position.name()))
                                .map(SourcePosition::version)
                                .orElse(0L)
                        + 1;
    }

    private boolean needsRecount(Deleted deletions) {
        recentDeletions = recentDeletions.or(() -> Optional.of(new OldKeys(end())));
        return recentDeletions.get().conflictsWith(deletions.counted);
    }

    /** A transaction that does not say may have deleted any key that it writes. */
    private static Stream<OldKeys.Touched> deletedBy(List<OldPortion.Packed> blocks, Terms terms) {
        return terms.deletions
                .map(Deleted::keys)
                .or(() -> terms.load.map(OldPortion.Manifest::keys))
                .map(Stream::of)
                .orElseGet(() -> blocks.stream().map(block -> OldKeys.Touched.by(block.writes())));
    }
}
