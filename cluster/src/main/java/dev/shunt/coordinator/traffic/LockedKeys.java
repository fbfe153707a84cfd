package dev.shunt.coordinator.traffic;

import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.coordinator.term.Roster;
import dev.shunt.ledger.LoadLocks;
import dev.shunt.ledger.Step;
import dev.shunt.load.KeyHashes;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.WritePart;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the transactions that meet a large load's {@link LoadLocks} from those that only lie within their bounds. The keys
 * are read when the first such transaction comes, which most loads never see.
 */
public final class LockedKeys {
    private static final Logger LOG = LoggerFactory.getLogger(LockedKeys.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    /** From when a load can be read. It is enough for a statement that has met a conflict to run again. */
    private static final Duration TURN = Duration.ofSeconds(1);

    private final LeaderTerm term;
    private final Roster roster;
    /** Those that were found to wait, and need not be looked at again until something has changed. */
    private final Set<WritePart.Id> waiting = new HashSet<>();

    private Optional<LoadLocks> locks = Optional.empty();
    private Optional<CompletableFuture<KeyHashes>> keys = Optional.empty();
    private boolean known;

    /** Present if somebody has waited for a large load's keys: when that load was last seen unfinished. */
    private Optional<Duration> turnFrom = Optional.empty();

    LockedKeys(LeaderTerm term, Roster roster) {
        this.term = term;
        this.roster = roster;
    }

    /** Turns to the locks that the ledger has now. Should those change before an entry is applied, it answers BEHIND. */
    void review() {
        Optional<LoadLocks> now = term.ledger().loads().locks().filter(_ -> !term.hasEnded());
        if (!now.equals(locks)) {
            forget();
            locks = now;
        }
        turnFrom = turnFrom.map(from -> term.ledger().loads().hasUnpublishedLargeLoad()
                        ? term.loop().now()
                        : from)
                .filter(from -> term.loop().since(from).compareTo(TURN) < 0);
    }

    /** Whether the next large load must wait. If it took the same keys at once, their other writers might never get them. */
    boolean owesATurn() {
        return turnFrom.isPresent();
    }

    /** Empty if the part must wait. Otherwise it gives what the log must be told for the part to be taken, if anything. */
    Optional<List<Step.Cleared>> clear(WritePart part) {
        if (part.commitIf().isPresent() && waiting.contains(part.transaction())) {
            return Optional.empty();
        }
        Optional<List<ChangeBlock>> blocks =
                locks.flatMap(_ -> term.ledger().loads().blocksCommittedBy(part));
        if (blocks.isEmpty()) {
            return Optional.of(List.of());
        }
        LoadLocks held = locks.orElseThrow();
        Optional<long[]> contested =
                held.contestedBy(blocks.get(), part.commitIf().orElseThrow());
        if (contested.filter(hashes -> hashes.length == 0).isPresent()) {
            return Optional.of(List.of());
        }
        if (contested.filter(hashes -> areFree(hashes, held)).isPresent()) {
            return Optional.of(List.of(new Step.Cleared(part.transaction(), held.load())));
        }
        // The other half of the room is for the writers of other keys.
        if (held.mayBeOverwrittenBy(blocks.get(), part.commitIf().orElseThrow())
                && term.ledger().loads().overwrittenBytes() < term.limits().backlogBytes() / 2) {
            return Optional.of(List.of());
        }
        waiting.add(part.transaction());
        turnFrom = Optional.of(term.loop().now());
        return Optional.empty();
    }

    /** The ledger's locks, to which {@link #among} keeps until the next review. */
    Optional<LoadLocks> current() {
        review();
        return locks;
    }

    /** Those of these keys that are locked, or may be. */
    long[] among(KeyBounds bounds, long[] hashes) {
        long[] locked = locks.filter(held -> held.bounds().stream().anyMatch(bounds::overlaps))
                .map(held -> Arrays.stream(hashes)
                        .filter(hash -> held.rows().isEmpty() || !areFree(new long[] {hash}, held))
                        .toArray())
                .orElseGet(() -> new long[0]);
        if (locked.length > 0) {
            turnFrom = Optional.of(term.loop().now());
        }
        return locked;
    }

    /** Whether the keys have been read, so that {@link #among} gives no others. */
    boolean areKnown() {
        return known;
    }

    void forget() {
        keys.ifPresent(reading -> {
            reading.cancel(false);
            var _ = reading.thenAccept(KeyHashes::close);
        });
        keys = Optional.empty();
        known = false;
        waiting.clear();
    }

    private boolean areFree(long[] hashes, LoadLocks held) {
        CompletableFuture<KeyHashes> locked = keys.orElseGet(() -> read(held));
        return known && Arrays.stream(hashes).noneMatch(locked.resultNow()::contains);
    }

    private CompletableFuture<KeyHashes> read(LoadLocks held) {
        CompletableFuture<KeyHashes> reading =
                term.keyReader().read(held.rows().orElseThrow(), roster.files()::locate, List.copyOf(roster.usable()));
        keys = Optional.of(reading);
        term.await(
                reading,
                _ -> {
                    known |= keys.filter(reading::equals).isPresent();
                    waiting.clear();
                },
                failure -> {
                    if (!reading.isCancelled()) {
                        LOG.warn("cannot read the keys of load {}: {}", held.load(), failure.toString());
                        term.loop()
                                .schedule(
                                        RETRY_DELAY,
                                        () -> keys.filter(reading::equals).ifPresent(_ -> forget()));
                    }
                });
        return reading;
    }
}
