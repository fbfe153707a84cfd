package dev.shunt.expiry;

import dev.shunt.admin.ExpiryState;
import dev.shunt.admin.Json;
import dev.shunt.database.Database;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.Write;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The {@link ExpiryState} in this node's ledger. It may be stale, which is harmless: a write that follows a stale read is refused. */
public final class ExpiryLog {
    /** @param state empty while no table has a retention, unless the clocks have jumped */
    record Entry(long version, Optional<ExpiryState> state) {
        SourceOffset next(Optional<ExpiryState> changed) {
            return new SourceOffset(
                    ExpiryState.NAME, version + 1, changed.map(Json::write).orElse(""));
        }
    }

    private record Reservation(long liveVersion, long atNanos) {}

    /** In case the swap never comes. */
    private static final Duration RESERVED_FOR = Duration.ofSeconds(1);

    private final Supplier<List<SourceOffset>> offsets;
    private volatile Optional<Reservation> reservation = Optional.empty();
    private volatile Entry last = new Entry(0, Optional.empty());

    public ExpiryLog(Supplier<List<SourceOffset>> offsets) {
        this.offsets = offsets;
    }

    Entry read() {
        SourceOffset latest = offsets.get().stream()
                .filter(offset -> offset.name().equals(ExpiryState.NAME))
                .findFirst()
                .orElseGet(() -> new SourceOffset(ExpiryState.NAME, 0, ""));
        Entry known = last;
        if (known.version != latest.version()) {
            known = new Entry(latest.version(), ExpiryState.parse(latest.text()));
            last = known;
        }
        return known;
    }

    /** Gives the next source offset, for a swap from this version to commit. Expiry makes way for that, or it could void the swap again and again. */
    SourceOffset reserve(Entry before, Optional<ExpiryState> next, long liveVersion) {
        reservation = Optional.of(new Reservation(liveVersion, System.nanoTime()));
        return before.next(next);
    }

    boolean isReserved(long liveVersion) {
        return reservation
                .filter(swap ->
                        swap.liveVersion == liveVersion && System.nanoTime() - swap.atNanos < RESERVED_FOR.toNanos())
                .isPresent();
    }

    /** False, with nothing written, if the entry is no longer the latest. */
    boolean write(Database database, Entry before, Optional<ExpiryState> next) {
        return database.commit(new Write(List.of(), List.of(), List.of(), Optional.of(before.next(next))))
                instanceof Database.Outcome.Committed;
    }
}
