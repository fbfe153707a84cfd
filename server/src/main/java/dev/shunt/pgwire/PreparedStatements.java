package dev.shunt.pgwire;

import dev.shunt.session.Prepared;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A connection's prepared statements. The one whose name is empty is replaced freely. */
final class PreparedStatements {
    private static final int MAX_STATEMENTS = 10_000;
    private static final long MAX_CHARACTERS = 16 << 20;
    private static final long BYTES_PER_PARAMETER = 16;

    /** @param uncachedBindingBytes 0, unless it is a write that is bound again for each use, as there was room only for its text */
    record Entry(Prepared statement, StatementParameters parameters, long bytes, long uncachedBindingBytes) {}

    private final KeptWrites writes;
    private final KeptWrites spare;
    private final Map<String, Entry> byName = new HashMap<>();
    private long characters;
    private long keptBytes;

    /** Whether the unnamed statement was a write for which there was no room after its batch. */
    private boolean unnamedGivenUp;

    /** The write in use, if its binding is not to be kept. Else null. */
    private Entry uncharged;

    PreparedStatements(StatementMemory memory) {
        writes = memory.writes();
        spare = memory.spare();
    }

    void add(String name, Prepared statement, StatementParameters parameters) {
        if (byName.containsKey(name)) {
            throw new SqlException(SqlState.DUPLICATE_STATEMENT, "prepared statement \"" + name + "\" already exists");
        } else if (!name.isEmpty()
                && (byName.size() >= MAX_STATEMENTS || characters + statement.length() > MAX_CHARACTERS)) {
            throw new SqlException(
                    SqlState.LIMIT_EXCEEDED,
                    "a connection may keep %d prepared statements, of %d characters in all"
                            .formatted(MAX_STATEMENTS, MAX_CHARACTERS));
        }
        long bytes = statement.keptBytes()
                + (long) Character.BYTES * name.length()
                + BYTES_PER_PARAMETER * parameters.count();
        if (statement.isWrite() && !name.isEmpty()) {
            writes.keep(statement, bytes);
        }
        long bindingBytes = statement.isWrite() ? statement.bindingBytes() : 0;
        boolean keepsBinding = bindingBytes == 0 || spare.tryKeep(parameters, bindingBytes);
        byName.put(name, used(new Entry(statement, parameters, bytes, keepsBinding ? 0 : bindingBytes)));
        keptBytes += statement.isWrite() ? 0 : bytes;
        characters += statement.length();
    }

    /** Until here, an unnamed write was covered by its transaction's memory. Most clients never use it again. */
    void batchEnded() {
        forgetUnchargedBinding();
        if (!cachesUnnamed()) {
            removeIfPresent("");
            unnamedGivenUp = true;
        }
    }

    /** What writes hold until their batch ends, and no cache has room for. */
    long uncachedBytes() {
        return (uncharged == null ? 0 : uncharged.uncachedBindingBytes())
                + (cachesUnnamed() ? 0 : byName.get("").bytes());
    }

    private boolean cachesUnnamed() {
        Entry unnamed = byName.get("");
        return unnamed == null || !unnamed.statement().isWrite() || spare.tryKeep(unnamed.statement(), unnamed.bytes());
    }

    /** Without the writes. */
    long keptBytes() {
        return keptBytes;
    }

    Entry get(String name) {
        Entry entry = byName.get(name);
        if (entry == null) {
            throw name.isEmpty() && unnamedGivenUp ? KeptWrites.refusal() : missing(name);
        }
        return used(entry);
    }

    private Entry used(Entry entry) {
        if (!entry.equals(uncharged)) {
            forgetUnchargedBinding();
            uncharged = entry.uncachedBindingBytes() == 0 ? null : entry;
        }
        return entry;
    }

    private void forgetUnchargedBinding() {
        if (uncharged != null) {
            uncharged.statement().forgetBinding();
            uncharged = null;
        }
    }

    void removeIfPresent(String name) {
        Entry removed = byName.remove(name);
        unnamedGivenUp &= !name.isEmpty();
        if (removed != null) {
            characters -= removed.statement().length();
            writes.release(removed.statement());
            spare.release(removed.statement());
            spare.release(removed.parameters());
            keptBytes -= removed.statement().isWrite() ? 0 : removed.bytes();
        }
    }

    /** Without a name, all of them. */
    void deallocate(Optional<String> name) {
        if (name.isEmpty()) {
            List.copyOf(byName.keySet()).forEach(this::removeIfPresent);
        } else if (byName.containsKey(name.get())) {
            removeIfPresent(name.get());
        } else {
            throw missing(name.get());
        }
    }

    private static SqlException missing(String name) {
        return new SqlException(SqlState.UNDEFINED_STATEMENT, "prepared statement \"" + name + "\" does not exist");
    }
}
