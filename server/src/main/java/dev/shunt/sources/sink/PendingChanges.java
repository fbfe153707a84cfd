package dev.shunt.sources.sink;

import dev.shunt.database.Database;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.Write;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.session.transaction.WriteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The changes since the last commit: whole transactions of the other system, and then perhaps part of one. One that is
 * large goes to files as it comes, so its size is not limited by memory.
 */
final class PendingChanges implements AutoCloseable {
    private static final int DUE_AT_BYTES = 2 << 20;
    private static final int LOAD_BYTES = 2 * DUE_AT_BYTES;
    private static final Duration DUE_AFTER = Duration.ofMillis(100);
    /** What a change takes in the heap beyond its bytes. For narrow rows it is most of the total. */
    private static final int OVERHEAD_BYTES = 64;

    private record Count(long rows, long rejects, long repeats, long bytes) {}

    private final Database database;
    private final WriteBuffer all;
    /** A load cannot give up its last rows, so these are kept to commit the whole transactions without a partial one. */
    private final List<RowChange> first = new ArrayList<>();

    /** The tables that the open transaction replaces. */
    private final Map<StoreId, Replacement> replacements = new HashMap<>();

    private final Set<StoreId> replaced = new HashSet<>();
    private long rejects;
    private long repeats;
    private long bytes;
    private long dueAt = System.nanoTime();
    private Count whole = new Count(0, 0, 0, 0);

    PendingChanges(Database database) {
        this.database = database;
        all = new WriteBuffer(database, _ -> {}, LOAD_BYTES);
    }

    void add(RowChange change) {
        Replacement replacement = replacements.isEmpty() ? null : replacements.get(change.table());
        if (replacement == null || !replacement.absorbs(change)) {
            write(change);
        }
    }

    /** Begins a {@link Replacement}, which is to be given the committed rows, for the open transaction. */
    void replace(StoreId table, boolean deletesTheRest, Consumer<Replacement> addingOldRows) {
        if (replacements.containsKey(table) && replacements.get(table).isUntouched()) {
            return;
        }
        deleteOwnRows(table);
        var replacement = new Replacement(table, database.scratchMap(_ -> {}), deletesTheRest);
        try {
            addingOldRows.accept(replacement);
        } finally {
            replacements.put(table, replacement);
        }
    }

    private void write(RowChange change) {
        if (isEmpty()) {
            gatherFor(DUE_AFTER);
        }
        if (bytes < LOAD_BYTES) {
            first.add(change);
        }
        bytes += change.key().length + change.row().length + OVERHEAD_BYTES;
        all.add(change);
    }

    void addReject(RowChange change) {
        add(change);
        rejects++;
    }

    void repeat(Runnable adding) {
        long before = all.size();
        adding.run();
        repeats += all.size() - before;
    }

    void endTransaction() {
        if (!replacements.isEmpty()) {
            replacements.values().forEach(replacement -> replacement.finish(this::write));
            replaced.addAll(replacements.keySet());
            closeReplacements();
        }
        whole = new Count(all.size(), rejects, repeats, bytes);
    }

    boolean isEmpty() {
        return all.size() == 0;
    }

    /** Time alone does not make it due before that much more has passed. */
    void gatherFor(Duration time) {
        long until = System.nanoTime() + time.toNanos();
        dueAt = until - dueAt > 0 ? until : dueAt;
    }

    boolean isDue() {
        return whole.bytes >= SourceBuffers.OF_PROCESS.sizeOf(DUE_AT_BYTES)
                || (whole.rows > 0 && System.nanoTime() - dueAt > 0);
    }

    long wholeChanges() {
        return whole.rows - whole.rejects - whole.repeats;
    }

    long wholeRejects() {
        return whole.rejects;
    }

    /** Leaves out a transaction that has not ended. Another must not have begun while this {@link #isDue}. */
    Database.Outcome commit(List<Catalog.Writable> tables, SourceOffset offset) {
        return whole.rows == all.size()
                ? all.commit(tables, Optional.of(offset))
                : database.commit(new Write(
                        tables, first.subList(0, Math.toIntExact(whole.rows)), List.of(), Optional.of(offset)));
    }

    /** Deletes the rows that these changes have written to the table. The caller sees to the committed ones. */
    void deleteOwnRows(StoreId table) {
        Optional.ofNullable(replacements.remove(table)).ifPresent(Replacement::close);
        forEachOwnRow(table, row -> add(RowChange.delete(table, row.key())));
    }

    /** Gives the rows that these changes have written to the table, and not deleted again. */
    void forEachOwnRow(StoreId table, Consumer<RowChange> action) {
        all.changesOf(table)
                .ifPresent(own -> own.rows(new byte[0], all.size())
                        .forEach(row -> action.accept(new RowChange(table, row.getKey(), row.getValue()))));
    }

    /** Whether the committed row with this one's key is neither written nor deleted. */
    boolean leavesAlone(RowChange key) {
        return all.changesOf(key.table())
                        .map(own -> own.latest(key.key(), all.size()))
                        .isEmpty()
                && latestLike(key).filter(RowChange::deletes).isEmpty();
    }

    /** Whether a commit may write to the table. */
    boolean writes(StoreId table) {
        return replaced.contains(table)
                || (whole.rows > 0 && all.changesOf(table).isPresent());
    }

    /** The last change of the same key as this one. */
    Optional<RowChange> latestLike(RowChange change) {
        return all.changesOf(change.table())
                .map(own -> own.latest(change.key(), all.size()))
                .map(row -> new RowChange(change.table(), change.key(), row))
                .or(() -> replacementOf(change).flatMap(old -> old.latestOf(change.key())));
    }

    /** Whether more than so many changes have the same key as this one. */
    boolean hasMoreLike(RowChange change, int than) {
        int leftOut =
                replacementOf(change).map(old -> old.changesOf(change.key())).orElse(0);
        return leftOut > than
                || all.changesOf(change.table())
                        .filter(own -> own.isChangedMoreThan(change.key(), than - leftOut))
                        .isPresent();
    }

    @Override
    public void close() {
        all.close();
        closeReplacements();
    }

    private Optional<Replacement> replacementOf(RowChange change) {
        return Optional.ofNullable(replacements.get(change.table()));
    }

    private void closeReplacements() {
        replacements.values().forEach(Replacement::close);
        replacements.clear();
    }
}
