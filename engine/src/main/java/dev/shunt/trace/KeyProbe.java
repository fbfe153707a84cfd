package dev.shunt.trace;

import dev.shunt.batch.Combine;
import dev.shunt.batch.Keys;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Finds where the rows of some neighbouring keys lie in all runs of a trace. It decodes none of them. */
final class KeyProbe {
    /** How many blocks are fetched side by side. */
    private static final int MOST_FETCHED = 32;

    private final Trace trace;
    private final Keys keys;
    private final KeySearch search;
    private final Candidates candidates;
    private final BlockBuffer buffer;
    private final int mostRows;
    private final int rowsOfKey;
    private final int spareRows;

    /** While the oldest run is searched: for each key from {@link #firstKey} on, its rows in the others. Otherwise it is null. */
    private int[] rowsElsewhere;

    private int firstKey;

    /** Whether a key's newest row hides all its others. */
    private final boolean newestSuffices;

    private List<FoundRows.Piece> pieces;
    private int[] rows;
    private int[] keyOfRow;
    private int size;
    private int untilKey;
    private int askedUntil;

    private final BitSet cutShort = new BitSet(0);

    /** The block that is being searched, and where its piece starts. */
    private RunBlock block;

    private int blockIndex;
    private int runsSearched;
    private int startOfPiece;
    private long bytesOfRun;
    private int rowsOfStep;

    /** The first candidate that the block has not been searched for. */
    private int searchedUntil;

    /** The blocks of the next candidates. */
    private final RunBlock[] fetched;

    private final int[] fetchedIndexes;
    private int nextFetched;
    private int fetchedCount;

    /**
     * The limits hold for each run.
     *
     * @param spareRows how many more of a key's rows are taken in case some cancel. The oldest run of a multiset as a rule has
     *     nearly all rows, and no retraction. It is then searched last, and gives no more of those than the others have rows
     */
    KeyProbe(Trace trace, Keys keys, int mostRows, int rowsOfKey, int spareRows, BlockBuffer buffer) {
        this.trace = trace;
        this.keys = keys;
        this.mostRows = mostRows;
        this.rowsOfKey = rowsOfKey;
        this.spareRows = spareRows;
        this.buffer = buffer;
        candidates = new Candidates(keys, Math.min(mostRows, keys.size()));
        search = new KeySearch(trace.shape().order(), candidates);
        fetched = new RunBlock[Math.min(MOST_FETCHED, keys.size())];
        fetchedIndexes = new int[fetched.length];
        newestSuffices = trace.shape().combine() instanceof Combine.KeepLatest
                && keys.width() == trace.shape().order().parts().size();
    }

    /** The rows of at most {@code mostRows} keys. It stops short at a key whose rows would be too many, which may be the first. */
    FoundRows find(int from, int until) {

        readAhead(from);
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
        boolean savesSpares = spareRows > 0
                && trace.shape().combine() instanceof Combine.AddWeights
                && runs.getFirst().retractions() == 0;
        firstKey = from;
        for (int index = 0; index < runs.size() && count > 0; index++) {
            Run run = runs.get(newestSuffices || savesSpares ? runs.size() - 1 - index : index);
            rowsElsewhere = savesSpares && index == runs.size() - 1 ? rowsFoundOfEach(until - from) : null;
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

    private int[] rowsFoundOfEach(int keyCount) {
        var counts = new int[keyCount];
        for (int row = 0; row < size; row++) {
            counts[keyOfRow[row] - firstKey]++;
        }
        return counts;
    }

    /** Asks the disk for the blocks of many keys in all cold runs at once, so that their waits overlap. */
    private void readAhead(int from) {
        int first = Math.max(from, askedUntil);
        int until = Math.min(keys.size(), from + candidates.indexes.length);
        if (2 * (until - first) < until - from) {
            return;
        }
        for (Run run : trace.runs()) {
            if (run.isCold()) {
                askedUntil = until;
                candidates.count = until - first;
                Arrays.setAll(candidates.indexes, place -> first + place);
                run.narrow(trace.shape().order(), candidates);
                int[] blocks = Arrays.stream(candidates.blocks, 0, candidates.count)
                        .distinct()
                        .toArray();
                run.readAhead(blocks, buffer.columns);
            }
        }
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
        fetchedCount = 0;
        searchedUntil = 0;
        for (int place = 0; place < candidates.count; place++) {
            if (!take(run, place, first)) {
                untilKey = candidates.indexes[place];
                break;
            }
        }
        leaveBlock();
        runsSearched++;
    }

    /** Returns false if the run's rows, from {@code first} on, would be too many with this key's. */
    private boolean take(Run run, int place, int first) {
        int key = candidates.indexes[place];
        int left = rowsOfKey + (rowsElsewhere == null ? spareRows : Math.min(spareRows, rowsElsewhere[key - firstKey]));
        for (int index = candidates.blocks[place]; ; index++) {
            if ((place >= searchedUntil || index != blockIndex) && !enterBlock(run, index, place)) {
                return false;
            }
            int from = search.start(place);
            int end = search.end(place);
            int count = Math.min(left, end - from);
            if (size + count - first > mostRows || size + count - startOfPiece > rowsOfStep) {
                return false;
            }
            add(key, from, count);
            left -= count;
            if (from + count == end && !(end == block.rows() && run.mayGoOn(index, keys, key))) {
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

    private boolean enterBlock(Run run, int index, int place) {
        leaveBlock();
        if (bytesOfRun >= BlockBuffer.STEP_BYTES) {
            return false;
        }
        block = fetch(run, index, place);
        blockIndex = index;
        startOfPiece = size;
        bytesOfRun += block.bytes();
        rowsOfStep = block.rowsOfStep();
        searchedUntil = place + 1;
        while (searchedUntil < candidates.count && candidates.blocks[searchedUntil] == index) {
            searchedUntil++;
        }
        search.search(block, place, searchedUntil);
        return true;
    }

    /** A block for a candidate. If it has to be read, so are those of the next ones. */
    private RunBlock fetch(Run run, int index, int place) {
        if (nextFetched >= fetchedCount) {
            fetchedIndexes[0] = index;
            int count = 1;
            for (int later = place + 1;
                    later < candidates.count
                            && count < fetched.length
                            && fetchedIndexes[count - 1] < candidates.blocks[candidates.count - 1];
                    later++) {
                fetchedIndexes[count] = candidates.blocks[later];
                count += fetchedIndexes[count] > fetchedIndexes[count - 1] ? 1 : 0;
            }
            fetchedCount = run.blocks(fetchedIndexes, count, buffer, fetched);
            nextFetched = 0;
        }
        return fetchedIndexes[nextFetched] == index ? fetched[nextFetched++] : run.block(index, buffer);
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
