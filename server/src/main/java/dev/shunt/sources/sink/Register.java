package dev.shunt.sources.sink;

import dev.shunt.admin.ExpiryState;
import dev.shunt.admin.Json;
import dev.shunt.admin.SourceSpec;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Database.Outcome;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.Write;
import dev.shunt.expiry.ExpiryLog;
import dev.shunt.expiry.FrontierHolds;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The sources' records, each a source offset under the source's name. Reads are of this node's ledger and may be stale,
 * which is harmless: a write that follows a stale read is refused.
 */
public final class Register {
    /** A forgotten source leaves an empty source offset, so that its versions are never used twice. */
    public record Entry(String name, long version, Optional<SourceRecord> record) {
        Entry next(Optional<SourceRecord> changed) {
            return new Entry(name, version + 1, changed);
        }

        SourceOffset asSourceOffset() {
            return new SourceOffset(name, version, record.map(Json::write).orElse(""));
        }
    }

    private record Reservation(long revision, long atNanos) {}

    /** In case the swap never comes. */
    private static final Duration RESERVED_FOR = Duration.ofSeconds(1);

    private static final Duration POLL = Duration.ofMillis(5);

    private final Map<String, Reservation> reservations = new ConcurrentHashMap<>();

    private final FrontierHolds holds;
    private final Database database;
    private final Supplier<List<SourceOffset>> sourceOffsets;
    /** Fair, or a command would seldom get in between a busy reader's commits. */
    private final Map<String, ReentrantLock> turns = new ConcurrentHashMap<>();

    /** The last that was parsed of each, as the coordinator's loop asks often while a migration waits for a source. */
    private final Map<String, Entry> parsed = new ConcurrentHashMap<>();

    public Register(Database database, Supplier<List<SourceOffset>> sourceOffsets) {
        this.database = database;
        this.sourceOffsets = sourceOffsets;
        holds = new FrontierHolds(new ExpiryLog(sourceOffsets));
    }

    /** Those of all its sources. */
    public FrontierHolds holds() {
        return holds;
    }

    public List<String> names() {
        return sourceOffsets.get().stream()
                .filter(sourceOffset -> !sourceOffset.text().isEmpty())
                .map(SourceOffset::name)
                .filter(name -> !name.equals(ExpiryState.NAME))
                .toList();
    }

    /** Without those that have been removed. */
    public Map<String, SourceSpec> declared() {
        var declared = new TreeMap<String, SourceSpec>();
        records().forEach((name, record) -> declared.put(name, record.spec()));
        return declared;
    }

    /** By name, without those that have been removed. It asks the ledger once. */
    public Map<String, SourceRecord> records() {
        Map<String, SourceRecord> records = withRemoved();
        records.values().removeIf(SourceRecord::removed);
        return records;
    }

    /** The same, with them. */
    public Map<String, SourceRecord> withRemoved() {
        var records = new TreeMap<String, SourceRecord>();
        for (SourceOffset sourceOffset : sourceOffsets.get()) {
            if (!sourceOffset.name().equals(ExpiryState.NAME)) {
                entryOf(sourceOffset).record().ifPresent(record -> records.put(sourceOffset.name(), record));
            }
        }
        return records;
    }

    public long version(String name) {
        return sourceOffset(name).version();
    }

    public Entry read(String name) {
        return entryOf(sourceOffset(name));
    }

    private Entry entryOf(SourceOffset sourceOffset) {
        return parsed.compute(
                sourceOffset.name(),
                (_, last) -> last != null && last.version == sourceOffset.version() ? last : parse(sourceOffset));
    }

    private static Entry parse(SourceOffset sourceOffset) {
        return new Entry(
                sourceOffset.name(),
                sourceOffset.version(),
                Optional.of(sourceOffset.text())
                        .filter(text -> !text.isEmpty())
                        .map(text -> Json.read(text, SourceRecord.class)));
    }

    /** Gives the record as it was before. */
    public Optional<SourceRecord> update(String name, UnaryOperator<Optional<SourceRecord>> change) {
        return inTurn(name, () -> {
            Entry entry = read(name);
            Optional<SourceRecord> changed = change.apply(entry.record);
            if (!changed.equals(entry.record)
                    && write(entry.next(changed), this::commitAlone).isEmpty()) {
                throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "another node has changed source " + name);
            }
            return entry.record;
        });
    }

    /** Empty, with nothing written, if the entry is not the next one or a table has been redefined. */
    Optional<CommitPoint> write(Entry entry, Function<SourceOffset, Outcome> commit) {
        SourceOffset sourceOffset = entry.asSourceOffset();
        while (isReserved(entry.name) && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(POLL.toNanos());
        }
        return inTurn(entry.name, () -> commit.apply(sourceOffset)) instanceof Outcome.Committed(CommitPoint point)
                ? Optional.of(point)
                : Optional.empty();
    }

    /** Gives the next source offset, for a swap to commit. Other writes wait for that. Does not block. */
    public SourceOffset reserve(String name, UnaryOperator<Optional<SourceRecord>> change) {
        Entry entry = read(name);
        Entry next = entry.next(change.apply(entry.record));
        reservations.put(
                name, new Reservation(next.record.map(SourceRecord::revision).orElse(0L), System.nanoTime()));
        return next.asSourceOffset();
    }

    private boolean isReserved(String name) {
        Reservation last = reservations.get(name);
        return last != null
                && System.nanoTime() - last.atNanos < RESERVED_FOR.toNanos()
                && read(name)
                        .record
                        .filter(record -> record.revision() < last.revision)
                        .isPresent();
    }

    private Outcome commitAlone(SourceOffset sourceOffset) {
        return database.commit(new Write(List.of(), List.of(), List.of(), Optional.of(sourceOffset)));
    }

    private SourceOffset sourceOffset(String name) {
        return sourceOffsets.get().stream()
                .filter(sourceOffset -> sourceOffset.name().equals(name))
                .findFirst()
                .orElseGet(() -> new SourceOffset(name, 0, ""));
    }

    private <T> T inTurn(String name, Supplier<T> action) {
        ReentrantLock turn = turns.computeIfAbsent(name, _ -> new ReentrantLock(true));
        turn.lock();
        try {
            return action.get();
        } finally {
            turn.unlock();
        }
    }
}
