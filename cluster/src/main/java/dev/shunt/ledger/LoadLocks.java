package dev.shunt.ledger;

import dev.shunt.database.SourceOffset;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysRead;
import dev.shunt.protocol.LoadManifest;
import dev.shunt.protocol.WritePart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The keys that a large load with {@link Twins} writes. No other transaction that writes or depends on one commits until
 * the load has ended, as with PostgreSQL's row locks. Readers would see it before the load, and yet it would overwrite the
 * load, and no order of the two explains both. All other transactions commute with the load.
 *
 * <p>The ledger knows only the bounds of the keys. Within those it takes what the coordinator has {@linkplain Step.Cleared
 * cleared} against the keys themselves.
 *
 * @param rows absent while the load has only reserved its place, and all keys within the bounds are locked
 * @param source whose offset the load has moved. Its later rows must not be seen first
 * @param blind only for replaying old logs, in which writers went before a blind load, and were overwritten by it
 */
public record LoadLocks(long load, List<KeyBounds> bounds, Optional<LoadManifest> rows, Optional<String> source) {

    static LoadLocks of(LoadManifest rows, WritePart.Conditions conditions) {
        return new LoadLocks(
                rows.load(),
                rows.keys().bounds(),
                Optional.of(rows),
                conditions.sourceOffset().map(SourceOffset::name));
    }

    /** For a load that had reserved its place, and has read its rows there. */
    static LoadLocks ofReserved(LoadManifest rows) {
        return new LoadLocks(rows.load(), rows.keys().bounds(), Optional.of(rows), Optional.empty());
    }

    static LoadLocks ofBounds(long load, List<KeyBounds> bounds) {
        return new LoadLocks(load, bounds, Optional.empty(), Optional.empty());
    }

    /** The hashes of a transaction's keys that may be locked. Empty if it must wait whichever are. */
    public Optional<long[]> contestedBy(List<ChangeBlock> blocks, WritePart.Conditions conditions) {
        boolean writes = conditions.load().isPresent() || blocks.getFirst().rows() > 0;
        if (writes
                && source.isPresent()
                && source.equals(conditions.sourceOffset().map(SourceOffset::name))) {
            return Optional.empty();
        }
        var hashes = new LongArrayList();
        blocks.forEach(block -> block.forEach(change -> {
            if (bounds.stream().anyMatch(keys -> keys.contains(change.table(), change.key()))) {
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
