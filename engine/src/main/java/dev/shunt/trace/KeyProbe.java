package dev.shunt.trace;

import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Finds where the rows of some neighbouring keys lie in all runs of a trace. It decodes none of them. */
final class KeyProbe {
    /** For how many keys at a time the blocks are fetched ahead. */
    private static final int PREFETCHED = 32;

    private final Trace trace;
    private final Keys keys;
    private final KeySearch search;
    private final Candidates candidates;
    private final BlockBuffer buffer;
    private final int mostRows;
    private final int mostRowsOfKey;

    /** Whether a key's newest row hides all its others. */
    private final boolean newestSuffices;

    private List<FoundRows.Piece> pieces;
    private int[] rows;
    private int[] keyOfRow;
    private int size;
    private int untilKey;

    private final BitSet cutShort = new BitSet(0);

    /** The block that is being searched, and where its piece starts. */
    private RunBlock block;

    private int blockIndex;
    private int runsSearched;
    private int startOfPiece;
    private long bytesOfRun;
    private int rowsOfStep;

    /** Both limits hold for each run. */
    KeyProbe(Trace trace, Keys keys, int mostRows, int mostRowsOfKey, BlockBuffer buffer) {
        this.trace = trace;
        this.keys = keys;
        this.mostRows = mostRows;
        this.mostRowsOfKey = mostRowsOfKey;
        this.buffer = buffer;
        search = new KeySearch(trace.shape().order(), keys);
        candidates = new Candidates(keys, Math.min(mostRows, keys.size()));
        newestSuffices = trace.shape().combine() instanceof Combine.KeepLatest
                && keys.width() == trace.shape().order().parts().size();
    }

    /** The rows of at most {@code mostRows} keys. It stops short at a key whose rows would be too many, which may be the first. */
    FoundRows find(int from, int until) {

        cutShort.clear();
        pieces = new ArrayList<>();
        rows = new int[until - from];
        keyOfRow = new int[until - from];
        size = 0;
        untilKey = until;
        var wanted = new int[until - from];
        int count = wanted.length;
        for (int place = 0; place < count; place++) {
            wanted[place] = from + place;
        }
        List<Run> runs = trace.runs();
        for (int index = 0; index < runs.size() && count > 0; index++) {
            Run run = runs.get(newestSuffices ? runs.size() - 1 - index : index);
            int before = size;
            if (run.rows() > 0) {
                System.arraycopy(wanted, 0, candidates.indexes, 0, count);
                candidates.count = count;
                run.narrow(trace.shape().order(), candidates);
                search(run);
            }
            count = newestSuffices && size > before && index + 1 < runs.size()
                    ? withoutFound(wanted, count, before)
                    : count;
            while (count > 0 && wanted[count - 1] >= untilKey) {
                count--;
            }
        }
        var found = new FoundRows(trace.shape(), pieces, rows);
        return untilKey == until ? found : withoutLaterKeys(found);
    }

    /** The first key whose rows were not found. */
    int untilKey() {
        return untilKey;
    }

    /** For each row that was found. */
    int[] keyOfRow() {
        return keyOfRow;
    }

    /** The found rows after which their run has more of the same key. */
    BitSet cutShort() {
        return cutShort;
    }

    private void search(Run run) {
        int first = size;
        bytesOfRun = 0;
        blockIndex = -1;
        for (int place = 0; place < candidates.count; place++) {
            if (place % PREFETCHED == 0) {
                run.prefetch(candidates.blocks, place, Math.min(candidates.count, place + PREFETCHED));
            }
            if (!take(run, candidates.indexes[place], candidates.blocks[place], first)) {
                untilKey = candidates.indexes[place];
                break;
            }
        }
        leaveBlock();
        runsSearched++;
    }

    /** Returns false if the run's rows, from {@code first} on, would be too many with this key's. */
    private boolean take(Run run, int key, int firstBlock, int first) {
        int left = mostRowsOfKey;
        for (int index = firstBlock; ; index++) {
            if (index != blockIndex && !enterBlock(run, index)) {
                return false;
            }
            int from = search.find(key);
            int count = Math.min(left, search.end() - from);
            if (size + count - first > mostRows || size + count - startOfPiece > rowsOfStep) {
                return false;
            }
            add(key, from, count);
            left -= count;
            if (from + count == search.end() && !(search.end() == block.rows() && run.mayGoOn(index, keys, key))) {
                return true;
            }
            if (left == 0) {
                cutShort.set(size - 1);
                return true;
            }
        }
    }

    private void add(int key, int from, int count) {
        if (size + count > rows.length) {
            rows = IntArrays.grow(rows, size + count, size);
            keyOfRow = IntArrays.grow(keyOfRow, size + count, size);
        }
        for (int row = from; row < from + count; row++) {
            rows[size] = row;
            keyOfRow[size++] = key;
        }
    }

    private boolean enterBlock(Run run, int index) {
        leaveBlock();
        if (bytesOfRun >= BlockBuffer.STEP_BYTES) {
            return false;
        }
        block = run.block(index, buffer);
        blockIndex = index;
        startOfPiece = size;
        bytesOfRun += block.bytes();
        rowsOfStep = block.rowsOfStep();
        search.enter(block);
        return true;
    }

    private void leaveBlock() {
        if (block != null && size > startOfPiece) {
            pieces.add(new FoundRows.Piece(runsSearched, block, startOfPiece, size));
        } else if (block != null) {
            block.run().countMiss(blockIndex);
        }
        block = null;
    }

    /** Takes the keys of the rows from one on out of a list, and returns its new length. */
    private int withoutFound(int[] wanted, int count, int firstRow) {
        int kept = 0;
        int row = firstRow;
        for (int place = 0; place < count; place++) {
            int found = row < size && keyOfRow[row] == wanted[place] ? 1 : 0;
            wanted[kept] = wanted[place];
            kept += 1 - found;
            row += found;
        }
        return kept;
    }

    private FoundRows withoutLaterKeys(FoundRows found) {
        var kept = new int[size];
        int count = 0;
        boolean anyCut = !cutShort.isEmpty();
        for (int row = 0; row < size; row++) {
            if (keyOfRow[row] < untilKey) {
                if (anyCut) {
                    cutShort.set(count, cutShort.get(row));
                }
                keyOfRow[count] = keyOfRow[row];
                kept[count++] = row;
            }
        }
        cutShort.clear(count, size);
        return found.select(kept, count);
    }
}
