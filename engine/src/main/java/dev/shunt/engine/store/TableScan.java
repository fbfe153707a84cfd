package dev.shunt.engine.store;

import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.table.MergedBlock;
import dev.shunt.engine.table.MergedBlocks;
import java.util.Arrays;

/** A table's rows one by one. */
final class TableScan implements RowScan {
    private final TableLayout layout;
    private final MergedBlocks mergedBlocks;
    private MergedBlock merged;
    private int place;

    TableScan(TableLayout layout, MergedBlocks mergedBlocks) {
        this.layout = layout;
        this.mergedBlocks = mergedBlocks;
    }

    @Override
    public boolean next() {
        if (merged == null || ++place >= merged.size()) {
            merged = mergedBlocks.next();
            place = 0;
        }
        return merged != null;
    }

    /** Within the block at hand, which a new scan would have to read again. */
    @Override
    public boolean skipTo(byte[] position) {
        int low = place + 1;
        int high = merged.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(merged.key(middle), position) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        place = low < merged.size() ? low - 1 : place;
        return low < merged.size();
    }

    @Override
    public byte[] position() {
        return merged.key(place);
    }

    @Override
    public Object[] row() {
        return layout.row(merged, place);
    }

    @Override
    public long count() {
        return 1;
    }

    @Override
    public void close() {
        mergedBlocks.close();
    }
}
