package dev.shunt.engine.store;

import dev.shunt.dataflow.Store;
import dev.shunt.engine.guard.EpochGuard;
import dev.shunt.engine.row.Change;
import dev.shunt.engine.row.Keys;
import dev.shunt.engine.store.WindowPage.Row;
import dev.shunt.storage.ShardState;
import dev.shunt.storage.StateReader;
import dev.shunt.value.ByteReader;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.LongValues;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The {@linkplain WindowPage pages} of one partition that an epoch has needed. Nothing is written before {@link #finish}. */
final class WindowPartition {
    private static final int ROWS_PER_PAGE = 16;

    /** Unpacked, with its share of the lists in which it is revised. Its slot comes on top, packed and unpacked. */
    private static final int BYTES_PER_ROW = 300;

    private static final int BYTES_PER_CHANGE = 200;
    private static final byte[] LAST_BOUND = {WindowPage.LAST};

    private final Store.Ranking store;
    private final ShardState state;
    private final int space;
    private final byte[] partition;
    private final int orderKeys;
    private final int calls;
    private final NavigableMap<byte[], WindowPage> pages = new TreeMap<>(Arrays::compareUnsigned);
    private final WindowPage last;
    private final List<Change> changes;
    private long heldBytes;

    /** {@code lastPage} is what is stored under {@link #keyOfLastPage}. How the rows change is added to {@code changes}. */
    WindowPartition(Store.Ranking store, ShardState state, byte[] partition, byte[] lastPage, List<Change> changes) {
        this.store = store;
        this.state = state;
        this.space = store.id().number();
        this.partition = partition;
        this.orderKeys = store.order().size();
        this.calls = store.window().orElseThrow().calls().size();
        this.last = held(new WindowPage(LAST_BOUND, lastPage));
        this.changes = changes;
        pages.put(last.bound, last);
    }

    static byte[] keyOfLastPage(byte[] partition) {
        return WindowPage.key(partition, LAST_BOUND);
    }

    /** Adds copies of the row with this entry's key, or takes them away. Keys must come in ascending order. */
    void add(byte[] entryKey, long copies) {
        byte[] stem = Arrays.copyOfRange(WindowPage.key(new byte[1], entryKey), partition.length, entryKey.length + 1);
        stem[0] = WindowPage.ROW;
        byte[] debtKey = WindowPage.key(partition, stem);
        debtKey[partition.length] = WindowPage.DEBT;
        long debt = last.debts == 0 ? 0 : Counts.of(state.get(space, debtKey));
        long held = debt < 0 ? 0 : copiesOf(stem);
        long wanted = held + debt + copies;
        hold(Math.clamp(wanted - held, 0, Integer.MAX_VALUE) * bytesOfRow(stem));
        for (long copy = held; copy < wanted; copy++) {
            insert(slot(stem, copy));
        }
        for (long copy = held - 1; copy >= Math.max(wanted, 0); copy--) {
            remove(slot(stem, copy));
        }
        if (debt < 0 || wanted < 0) {
            Counts.store(state, space, debtKey, Math.min(wanted, 0));
            last.debts += (wanted < 0 ? 1 : 0) - (debt < 0 ? 1 : 0);
            last.dirty = true;
        }
    }

    /** In order. */
    List<WindowPage> changedPages() {
        return pages.values().stream().filter(page -> page.lastChange >= 0).toList();
    }

    WindowPage before(WindowPage page) {
        return pages.computeIfAbsent(
                page.lower, bound -> held(new WindowPage(bound, state.get(space, WindowPage.key(partition, bound)))));
    }

    WindowPage after(WindowPage page) {
        return pageOf(Arrays.copyOf(page.bound, page.bound.length + 1));
    }

    /** Shows every page, in order. One that was not needed before is kept only if the visitor says that it changed it. */
    void sweep(Predicate<WindowPage> visitor) {
        if (!last.isFirst()) {
            try (StateReader.Entries entries = state.scan(space, partition, partition)) {
                while (entries.next() && entries.key()[partition.length] == WindowPage.ROW) {
                    byte[] bound = Arrays.copyOfRange(entries.key(), partition.length, entries.key().length);
                    WindowPage known = pages.get(bound);
                    WindowPage page = known == null ? new WindowPage(bound, entries.value()) : known;
                    if (visitor.test(page) && known == null) {
                        pages.put(bound, held(page));
                    }
                }
            }
        }
        var _ = visitor.test(last);
    }

    /** Reports the rows that are new or have other results, and writes their pages. */
    void finish() {
        for (WindowPage page = pages.firstEntry().getValue();
                !page.isLast();
                page = pages.higherEntry(page.bound).getValue()) {
            if (page.rows.isEmpty()) {
                WindowPage next = after(page);
                next.lower = page.lower;
                next.dirty = true;
            }
        }
        for (WindowPage page : pages.values()) {
            long resultBytes = 0;
            for (Row row : page.rows) {
                if (!Arrays.equals(row.storedResults, row.results)) {
                    resultBytes = Math.max(resultBytes, LongValues.bytesIn(row.results));
                    report(row, row.results);
                    page.dirty = true;
                }
            }
            if (page.dirty) {
                // Encoding takes a buffer that doubles, and then a copy.
                EpochGuard.hold(3 * resultBytes);
                write(page);
                EpochGuard.giveBack(3 * resultBytes);
            }
        }
        EpochGuard.giveBack(heldBytes);
    }

    /** Lets go of the pages so far. */
    WindowPartition finishAndReopen() {
        finish();
        return new WindowPartition(store, state, partition, state.get(space, keyOfLastPage(partition)), changes);
    }

    private WindowPage held(WindowPage page) {
        long bytes = 0;
        for (Row row : page.rows) {
            bytes += bytesOfRow(row.slot) + LongValues.bytesIn(row.results);
        }
        hold(bytes);
        return page;
    }

    private static long bytesOfRow(byte[] slot) {
        return BYTES_PER_ROW + 2L * slot.length;
    }

    private void hold(long bytes) {
        heldBytes += bytes;
        EpochGuard.hold(bytes);
    }

    private static byte[] slot(byte[] stem, long copy) {
        return WindowPage.key(stem, KeyCodec.encode(new Object[] {copy}));
    }

    private long copiesOf(byte[] stem) {
        byte[] beyond = WindowPage.key(stem, new byte[] {-1});
        WindowPage page = pageOf(beyond);
        int earlier = page.countBefore(beyond);
        while (earlier == 0 && Keys.startsWith(page.lower, stem)) {
            page = before(page);
            earlier = page.rows.size();
        }
        byte[] slot = earlier == 0 ? Keys.EMPTY : page.rows.get(earlier - 1).slot;
        return Keys.startsWith(slot, stem) ? 1 + (Long) KeyCodec.read(new ByteReader(slot, stem.length)) : 0;
    }

    private void insert(byte[] slot) {
        WindowPage page = pageOf(slot);
        int place = page.countBefore(slot);
        page.rows.add(place, new Row(slot, null, new Object[calls]));
        page.changedAt(place);
    }

    private void remove(byte[] slot) {
        WindowPage page = pageOf(slot);
        int place = page.countBefore(slot);
        report(page.rows.remove(place), null);
        page.changedAt(place);
    }

    private WindowPage pageOf(byte[] slot) {
        WindowPage known = pages.ceilingEntry(slot).getValue();
        if (Arrays.compareUnsigned(known.lower, slot) < 0) {
            return known;
        }
        try (StateReader.Entries entries = state.scan(space, partition, WindowPage.key(partition, slot))) {
            if (!entries.next()) {
                throw new IllegalStateException("A window's page names one before it that is missing");
            }
            var page = new WindowPage(
                    Arrays.copyOfRange(entries.key(), partition.length, entries.key().length), entries.value());
            pages.put(page.bound, held(page));
            return page;
        }
    }

    /** {@code results} is null for a row that is gone. */
    private void report(Row row, Object[] results) {
        EpochGuard.hold(BYTES_PER_CHANGE + 2L * row.slot.length + LongValues.bytesIn(row.storedResults));
        changes.add(new Change(
                WindowPage.key(partition, row.slot),
                row.storedResults == null ? null : row.with(row.storedResults, orderKeys),
                results == null ? null : row.with(results, orderKeys),
                1));
    }

    /** A page that has grown hands its first rows to new ones. Only the last may be empty, and only while it has to be. */
    private void write(WindowPage page) {
        byte[] lower = page.lower;
        int start = 0;
        for (; page.rows.size() - start >= 2 * ROWS_PER_PAGE; start += ROWS_PER_PAGE) {
            List<Row> rows = page.rows.subList(start, start + ROWS_PER_PAGE);
            put(WindowPage.key(partition, rows.getLast().slot), WindowPage.encode(lower, 0, rows));
            lower = rows.getLast().slot;
        }
        byte[] key = WindowPage.key(partition, page.bound);
        if (page.rows.isEmpty() && (!page.isLast() || (page.isFirst() && page.debts == 0))) {
            state.delete(space, key);
        } else {
            put(key, WindowPage.encode(lower, page.debts, page.rows.subList(start, page.rows.size())));
        }
    }

    private void put(byte[] key, byte[] page) {
        EpochGuard.keep(page.length - ROWS_PER_PAGE * LongValues.ORDINARY_BYTES);
        state.put(space, key, page);
    }
}
