package dev.shunt.ledger;

import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.SourceOffset;
import dev.shunt.ledger.RecentKeys.Written;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.Deletions;
import dev.shunt.protocol.KeptFiles;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.LoadFile;
import dev.shunt.protocol.LoadInProgress;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.Portion;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides each transaction once, and puts those that commit into the backlog, whole. */
final class Transactions {
    record Staged(WritePart.Id transaction, long totalBytes, List<ChangeBlock> blocks) {}

    record Saved(
            Backlog.Saved backlog,
            RecentKeys.Saved recentKeys,
            List<Outcomes.Gateway> outcomes,
            List<Staged> staged,
            List<SourceOffsets.Move> sourceOffsets,
            OpenLoads.Saved loads,
            Optional<LargeLoad.Saved> largeLoad,
            RecentKeys.Saved recentDeletions) {}

    static final Saved EMPTY = new Saved(
            Backlog.EMPTY,
            RecentKeys.EMPTY,
            List.of(),
            List.of(),
            List.of(),
            OpenLoads.EMPTY,
            Optional.empty(),
            RecentKeys.EMPTY);

    private final Backlog backlog;
    private final RecentKeys recentKeys;
    private final RecentKeys recentDeletions;
    private final Outcomes outcomes;
    private final OpenLoads loads;
    private final Map<WritePart.Id, Staged> staged = new LinkedHashMap<>();
    private final SourceOffsets sourceOffsets;
    private final ExpiryFence expiry = new ExpiryFence();
    private Optional<LargeLoad> largeLoad;
    private int featureLevel;

    Transactions(Saved saved) {
        backlog = new Backlog(saved.backlog);
        recentKeys = new RecentKeys(saved.recentKeys);
        recentDeletions = new RecentKeys(saved.recentDeletions);
        outcomes = new Outcomes(saved.outcomes);
        loads = new OpenLoads(saved.loads);
        largeLoad = saved.largeLoad.map(LargeLoad::new);
        saved.staged.forEach(partial -> staged.put(partial.transaction, partial));
        sourceOffsets = new SourceOffsets(saved.sourceOffsets);
    }

    Saved save() {
        return new Saved(
                backlog.save(),
                recentKeys.save(),
                outcomes.save(),
                List.copyOf(staged.values()),
                sourceOffsets.save(),
                loads.save(),
                largeLoad.map(LargeLoad::save),
                recentDeletions.save());
    }

    List<SourceOffset> sourceOffsetsAt(CommitPoint point) {
        return sourceOffsets.at(point);
    }

    boolean areNext(List<SourceOffset> moved) {
        return moved.stream().allMatch(sourceOffsets::isNext);
    }

    void moveSourceOffsets(List<SourceOffset> moved) {
        moved.forEach(sourceOffset -> sourceOffsets.move(backlog.end(), sourceOffset));
    }

    void replaceSourceOffsets(List<SourceOffset> others) {
        sourceOffsets.replaceAll(backlog.end(), others);
    }

    void setFeatureLevel(int level) {
        featureLevel = level;
        recentKeys.setFeatureLevel(level);
        recentDeletions.setFeatureLevel(level);
    }

    void trimTo(CommitPoint point) {
        backlog.trimTo(point);
        sourceOffsets.forgetBefore(point);
    }

    Backlog backlog() {
        return backlog;
    }

    RecentKeys recentKeys() {
        return recentKeys;
    }

    OpenLoads loads() {
        return loads;
    }

    Optional<LargeLoad> largeLoad() {
        return largeLoad;
    }

    /** Those of the committed loads that no checkpoint holds, each load's in order. One that is divided comes again for each part. */
    Stream<LoadFile> files() {
        return Stream.of(
                        largeLoad.stream().flatMap(LargeLoad::filesOfLockedKeys),
                        backlog.files(),
                        largeLoad.stream().flatMap(LargeLoad::files))
                .flatMap(files -> files);
    }

    /** Moves about so many rows of the large load into the backlog, or all that are left. */
    void advanceLoad(long rows) {
        for (long moved = 0; moved < rows && canAdvanceLoad(); ) {
            Portion next = largeLoad.get().release(rows - moved);
            moved += next.share();
            Optional<LoadManifest> locked = locks().flatMap(LoadLocks::rows);
            largeLoad = largeLoad.filter(load -> load.progress().isPresent());
            backlog.addOfLargeLoad(next, loadInProgress());
            if (largeLoad.isEmpty()) {
                // Whoever has read one of its keys from a twin has not seen it, though at a later point than its
                // commit.
                locked.ifPresent(load -> recentKeys.add(backlog.end(), load.keys()));
            }
        }
    }

    Optional<LoadLocks> locks() {
        return largeLoad.map(LargeLoad::locks);
    }

    /** All the pieces of the transaction that this part would commit now, if it is not the load that holds the locks. */
    Optional<List<ChangeBlock>> blocksCommittedBy(WritePart part) {
        Staged earlier = staged.get(part.transaction());
        var blocks = new ArrayList<>(earlier == null ? List.of() : earlier.blocks);
        blocks.add(part.changes());
        return Optional.<List<ChangeBlock>>of(blocks)
                .filter(_ -> part.commitIf().isPresent()
                        && part.index() == blocks.size() - 1
                        && outcomes.find(part.transaction()).isEmpty()
                        && !hasReserved(part));
    }

    /** A clearance that was given against an earlier load counts for nothing. */
    private static boolean isCleared(WritePart part, LoadLocks locks, Step.AcceptWrites step) {
        return step.cleared().contains(new Step.Cleared(part.transaction(), locks.load()));
    }

    private boolean isLockedOut(WritePart part, List<ChangeBlock> blocks, Step.AcceptWrites step) {
        return !hasReserved(part)
                && locks().filter(held -> !isCleared(part, held, step))
                        .filter(held -> held.contestedBy(blocks, part.commitIf().orElseThrow())
                                .map(hashes -> hashes.length > 0)
                                .orElse(true))
                        .filter(held ->
                                !held.mayBeOverwrittenBy(blocks, part.commitIf().orElseThrow()))
                        .isPresent();
    }

    /**
     * Whether one of these counted rows may have been deleted since, though its key has a row now. A recount cannot see that.
     * Where a deletion is known only by its bounds, any write of the key may be it, or may have followed it in the same transaction.
     * The caller has made sure that the large load, if there is one, deletes none of them.
     */
    boolean mayHaveBeenReplaced(KeysRead counted) {
        List<Written> suspects = recentDeletions.conflicting(counted).toList();
        return suspects.stream().anyMatch(deletion -> deletion.keys().hashes().isPresent())
                || (!suspects.isEmpty()
                        && writesBesideLargeLoad(counted).findAny().isPresent());
    }

    /** Whether a load other than the large one may have changed one of these keys since it was read. */
    boolean mayHaveBeenLoaded(KeysRead keys) {
        return writesBesideLargeLoad(keys)
                .anyMatch(write -> write.keys().hashes().isEmpty() || !backlog.hasChangesAt(write.point()));
    }

    /** Its locks tell which keys it has, where the recent keys may know only its bounds. */
    private Stream<Written> writesBesideLargeLoad(KeysRead keys) {
        Optional<CommitPoint> placeOfLoad = loadInProgress()
                .map(load -> new CommitPoint(load.from().position() + 1))
                .filter(recentKeys::knowsApart);
        return recentKeys.conflicting(keys).filter(write -> !placeOfLoad.equals(Optional.of(write.point())));
    }

    boolean canAdvanceLoad() {
        return largeLoad.filter(load -> load.awaited().isEmpty()).isPresent();
    }

    Optional<Long> reservingLoad() {
        return largeLoad.flatMap(LargeLoad::awaited);
    }

    /** False if another large load is under way, or this one is no longer open. */
    boolean reserve(Step.ReserveLoad step) {
        if (largeLoad.isEmpty() && loads.isOpen(step.load())) {
            largeLoad = Optional.of(new LargeLoad(backlog.end(), step, featureLevel));
            backlog.add(Portion.EMPTY, true, loadInProgress());
            // Whoever has read one of these keys would commit after the load, without having seen it.
            recentKeys.add(backlog.end(), new KeysWritten(step.bounds(), Optional.empty()));
        }
        return reservingLoad().equals(Optional.of(step.load()));
    }

    /** False if it was not open. */
    boolean abandonLoad(long load) {
        if (reservingLoad().equals(Optional.of(load))) {
            largeLoad.orElseThrow().stopWaiting(Optional.empty());
        }
        return loads.close(load);
    }

    boolean hasReserved(WritePart part) {
        return part.load().isPresent() && part.load().map(LoadManifest::load).equals(reservingLoad());
    }

    /** Whether the part commits a load that cannot follow the large one until that has ended. */
    boolean mustWait(WritePart part, long largeRows) {
        return largeLoad.isPresent()
                && !hasReserved(part)
                && part.load()
                        .filter(load -> loads.isOpen(load.load()))
                        .filter(load -> load.rows() >= largeRows)
                        .isPresent();
    }

    KeptFiles keptFiles() {
        OpenLoads.Saved known = loads.save();
        var firstNeeded = new TreeMap<Long, Integer>();
        known.open().forEach(load -> firstNeeded.put(load, 0));
        files().forEach(file ->
                firstNeeded.putIfAbsent(file.name().load(), file.name().number()));
        return new KeptFiles(known.last(), firstNeeded);
    }

    List<WritePart.Id> unfinished() {
        return List.copyOf(staged.keySet());
    }

    long reservedBytes() {
        return staged.values().stream().mapToLong(Staged::totalBytes).sum();
    }

    void abandon(WritePart.Id transaction) {
        staged.remove(transaction);
    }

    WriteResult accept(WritePart part, Set<Long> liveTables, Predicate<LoadFile> durable, Step.AcceptWrites step) {

        WritePart.Id id = part.transaction();
        if (!outcomes.open(part)) {
            return new WriteResult.NotTaken(WriteResult.Reason.PIECE_MISSING);
        }
        Optional<Outcome> known = outcomes.find(id);
        if (known.isPresent()) {
            return new WriteResult.Decided(known.get());
        }
        if (mustWait(part, step.largeRows())) {
            return new WriteResult.NotTaken(WriteResult.Reason.BEHIND);
        }
        var blocks = new ArrayList<>(staged.containsKey(id) ? staged.get(id).blocks : List.of());
        if (part.index() > blocks.size()) {
            return new WriteResult.NotTaken(WriteResult.Reason.PIECE_MISSING);
        }
        if (part.index() == blocks.size()) {
            blocks.add(part.changes());
        }
        if (part.commitIf().isEmpty()) {
            staged.put(id, new Staged(id, part.totalBytes(), blocks));
            return new WriteResult.Staged();
        }
        if (isLockedOut(part, blocks, step)) {
            return new WriteResult.NotTaken(WriteResult.Reason.BEHIND);
        }
        staged.remove(id);
        Deletions deletions = part.commitIf().get().deletions();
        boolean doubted = recentDeletions.conflictsWith(deletions.counted());
        boolean miscounted = doubted
                && featureLevel >= 5
                && mayHaveBeenReplaced(deletions.counted().listed());
        if (doubted && !miscounted) {
            // Its load stays open, for the next try.
            outcomes.remember(id, new Outcome.Recount());
            return new WriteResult.Decided(new Outcome.Recount());
        }
        Optional<LargeLoad> earlierLoad = largeLoad;
        boolean lost = part.load().isPresent()
                && !(loads.close(part.load().get().load())
                        && part.load().get().files().allMatch(durable));

        Outcome outcome = lost
                ? new Outcome.LoadLost()
                : miscounted
                        ? new Outcome.Conflict()
                        : decide(blocks, part.commitIf().get(), liveTables, step.largeRows());
        if (outcome instanceof Outcome.Committed(CommitPoint point)
                && !deletions.keys().bounds().isEmpty()) {
            recentDeletions.add(point, deletions.keys());
        }
        if (hasReserved(part)) {
            largeLoad.orElseThrow().stopWaiting(part.commitIf().filter(_ -> outcome instanceof Outcome.Committed));
        } else if (outcome instanceof Outcome.Committed) {
            earlierLoad.ifPresent(large -> large.followedBy(blocks, part.load(), isCleared(part, large.locks(), step)));
        }
        outcomes.remember(id, outcome);
        return new WriteResult.Decided(outcome);
    }

    private Outcome decide(
            List<ChangeBlock> blocks, WritePart.Conditions conditions, Set<Long> liveTables, long largeRows) {
        if (!Arrays.stream(conditions.tables()).allMatch(liveTables::contains)) {
            return new Outcome.StaleCatalog();
        }
        Optional<Outcome> late = conditions.oldest().flatMap(rows -> expiry.refusalOf(rows, sourceOffsets));
        if (late.isPresent()) {
            return late.get();
        }
        Optional<LoadManifest> reserving =
                conditions.load().filter(load -> reservingLoad().equals(Optional.of(load.load())));
        if (reserving.isPresent()) {
            return commitReserved(reserving.get());
        }
        if (recentKeys.conflictsWith(conditions.reads())
                || !conditions.sourceOffset().map(sourceOffsets::isNext).orElse(true)) {
            return new Outcome.Conflict();
        }
        // A source that only notes its position must not cost an idle cluster an epoch.
        if (conditions.sourceOffset().isEmpty()
                || conditions.load().isPresent()
                || blocks.getFirst().rows() > 0) {
            conditions.load().ifPresentOrElse(load -> append(load, conditions, largeRows), () -> append(blocks));
        }
        conditions.sourceOffset().ifPresent(sourceOffset -> sourceOffsets.move(backlog.end(), sourceOffset));
        return new Outcome.Committed(backlog.end());
    }

    /** Changes of a key that it has not reserved may have gone ahead of it. */
    private Outcome commitReserved(LoadManifest load) {
        if (!largeLoad.orElseThrow().hasReserved(load.keys())) {
            return new Outcome.Conflict();
        }
        backlog.add(Portion.EMPTY, true, loadInProgress());
        return new Outcome.Committed(backlog.end());
    }

    private void append(List<ChangeBlock> blocks) {
        for (int i = 0; i < blocks.size(); i++) {
            ChangeBlock block = blocks.get(i);
            KeysWritten keys = KeysWritten.of(block);
            largeLoad.ifPresent(large -> large.overtakenBy(keys));
            backlog.add(new Portion(block, List.of()), i == blocks.size() - 1, loadInProgress());
            recentKeys.add(backlog.end(), keys);
        }
    }

    private void append(LoadManifest load, WritePart.Conditions conditions, long largeRows) {
        List<Portion> portions;
        if (load.rows() >= largeRows) {
            largeLoad = Optional.of(new LargeLoad(backlog.end(), load, LoadLocks.of(load, conditions, featureLevel)));
            portions = List.of(Portion.EMPTY);
        } else {
            largeLoad.ifPresent(large -> large.overtakenBy(load.keys()));
            portions = load.portions();
        }
        for (int i = 0; i < portions.size(); i++) {
            backlog.add(portions.get(i), i == portions.size() - 1, loadInProgress());
        }
        recentKeys.add(backlog.end(), load.keys());
    }

    private Optional<LoadInProgress> loadInProgress() {
        return largeLoad.flatMap(LargeLoad::progress);
    }
}
