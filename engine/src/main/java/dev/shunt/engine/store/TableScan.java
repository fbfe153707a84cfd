package dev.shunt.engine.store;

import dev.shunt.engine.table.Segment;
import dev.shunt.engine.table.Segments;
import java.util.Arrays;

/** A table's rows one by one. Each counts as an entry. */
final class TableScan extends LimitedScan {
    private final TableLayout layout;
    private final Segments segments;
    private Segment segment;
    private int place;

    TableScan(TableLayout layout, Segments segments, long limit) {
        super(limit);
        this.layout = layout;
        this.segments = segments;
    }

    @Override
    public boolean next() {
        if (segment == null || ++place >= segment.size()) {
            segment = segments.next();
            place = 0;
        }
        if (segment == null) {
            return false;
        }
        if (stopsHere()) {
            return false;
        }
        countEntry();
        return true;
    }

    /** Within the block at hand, which a new scan would have to read again. */
    @Override
    public boolean skipTo(byte[] position) {
        int low = place + 1;
        int high = segment.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(segment.key(middle), position) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        place = low < segment.size() ? low - 1 : place;
        return low < segment.size();
    }

    @Override
    public byte[] position() {
        return segment.key(place);
    }

    @Override
    public Object[] row() {
        return layout.row(segment, place);
    }

    @Override
    public long count() {
        return 1;
    }

    @Override
    public void close() {
        segments.close();
    }
}
