package dev.shunt.ledger;

import dev.shunt.database.SourceOffset;
import dev.shunt.dataflow.RowChange;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.WritePart;
import dev.shunt.value.Since;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The keys that a large load with {@link Twins} writes. No other transaction that depends on one commits until the load has
 * ended, as with PostgreSQL's row locks: it would have worked from a row that the load replaces. One that only writes them
 * goes on, and wins (see {@link Overwrites}). All other transactions commute with the load.
 *
 * <p>The ledger knows only the bounds of the keys. Within those it takes what the coordinator has {@linkplain Step.Cleared
 * cleared} against the keys themselves, and what {@linkplain #mayBeOverwrittenBy may overwrite} them.
 *
 * @param rows absent while the load has only reserved its place, and all keys within the bounds are locked
 * @param source whose offset the load has moved. Its later rows must not be seen first
 * @param deleted the bounds of the keys that it may delete. Absent if it began below feature level 5, and nothing may overwrite it
 */
public record LoadLocks(
        long load,
        List<KeyBounds> bounds,
        Optional<LoadManifest> rows,
        Optional<String> source,
        @Since(5) Optional<List<KeyBounds>> deleted) {

    static LoadLocks of(LoadManifest rows, WritePart.Conditions conditions, int featureLevel) {
        return new LoadLocks(
                rows.load(),
                rows.keys().bounds(),
                Optional.of(rows),
                conditions.sourceOffset().map(SourceOffset::name),
                Optional.of(conditions.deletions().keys().bounds()).filter(_ -> featureLevel >= 5));
    }

    static LoadLocks ofBounds(long load, List<KeyBounds> bounds, int featureLevel) {
        return new LoadLocks(
                load,
                bounds,
                Optional.empty(),
                Optional.empty(),
                Optional.of(bounds).filter(_ -> featureLevel >= 5));
    }

    /** What becomes of a reservation, when its load commits with these conditions or is abandoned. */
    LoadLocks narrowedTo(Optional<WritePart.Conditions> commit) {
        Optional<LoadManifest> written = commit.flatMap(WritePart.Conditions::load);
        return new LoadLocks(
                load,
                written.map(manifest -> manifest.keys().bounds()).orElse(List.of()),
                written,
                Optional.empty(),
                deleted.map(
                        _ -> commit.map(its -> its.deletions().keys().bounds()).orElse(List.of())));
    }

    boolean spans(RowChange change) {
        return isWithin(bounds, change);
    }

    private static boolean isWithin(List<KeyBounds> all, RowChange change) {
        return all.stream().anyMatch(keys -> keys.contains(change.table(), change.key()));
    }

    /** Whether a DELETE may count these rows in a twin. It must not count one that the load has counted too. */
    public boolean letsCount(KeyBounds keys) {
        return deleted.filter(all -> all.stream().noneMatch(keys::overlaps)).isPresent();
    }

    /** Whether a transaction is right whichever of its keys the load has. The rows of another load cannot be kept in the ledger. */
    public boolean mayBeOverwrittenBy(List<ChangeBlock> blocks, WritePart.Conditions conditions) {
        if (deleted.isEmpty()
                || conditions.load().isPresent()
                || isOfSameSource(conditions)
                || conditions.reads().tables().stream()
                        .anyMatch(read -> bounds.stream().anyMatch(read.bounds()::overlaps))) {
            return false;
        }
        return blocks.stream()
                .<RowChange>mapMulti(ChangeBlock::forEach)
                .noneMatch(change -> change.deletes() && isWithin(deleted.get(), change));
    }

    private boolean isOfSameSource(WritePart.Conditions conditions) {
        return source.isPresent() && source.equals(conditions.sourceOffset().map(SourceOffset::name));
    }

    /** The hashes of a transaction's keys that may be locked. Empty if it must wait whichever are. */
    public Optional<long[]> contestedBy(List<ChangeBlock> blocks, WritePart.Conditions conditions) {
        boolean writes = conditions.load().isPresent() || blocks.getFirst().rows() > 0;
        if (writes && isOfSameSource(conditions)) {
            return Optional.empty();
        }
        var hashes = new LongArrayList();
        blocks.forEach(block -> block.forEach(change -> {
            if (spans(change)) {
                hashes.add(WritePart.keyHash(change.table(), change.key()));
            }
        }));
        for (KeysRead.OfTable read : conditions.reads().tables()) {
            if (bounds.stream().anyMatch(read.bounds()::overlaps)) {
                if (!read.listed()) {
                    return Optional.empty();
                }
                hashes.addElements(hashes.size(), conditions.reads().hashes());
            }
        }
        Optional<LoadManifest> other =
                conditions.load().filter(its -> bounds.stream().anyMatch(its.keys()::overlaps));
        if (other.isPresent()) {
            if (other.get().keys().hashes().isEmpty()) {
                return Optional.empty();
            }
            hashes.addElements(hashes.size(), other.get().keys().hashes().get());
        }
        return rows.isEmpty() && !hashes.isEmpty() ? Optional.empty() : Optional.of(hashes.toLongArray());
    }
}
