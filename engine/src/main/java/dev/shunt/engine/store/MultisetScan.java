package dev.shunt.engine.store;

import dev.shunt.engine.row.RowScan;
import dev.shunt.engine.segment.SegmentCursor;

/** Adds a store's own entries to the rows of its segment, and gives those whose sum is positive. */
final class MultisetScan implements RowScan {
    private final MultisetLayout layout;
    private final CountedEntries changes;
    private final SegmentCursor segment;
    private final byte[] prefix;
    private boolean hasChange;

    // Which of the two have the present row, and so must move on before the next.
    private boolean inChanges = true;
    private boolean inSegment;
    private long count;

    /** {@code segment} is null if there is none. */
    MultisetScan(MultisetLayout layout, CountedEntries changes, SegmentCursor segment, Range range) {
        this.layout = layout;
        this.changes = changes;
        this.segment = segment;
        this.prefix = range.prefix();
        if (segment != null) {
            segment.seek(range.start());
        }
    }

    @Override
    public boolean next() {
        do {
            if (inChanges) {
                hasChange = changes.next();
            }
            if (inSegment) {
                segment.next();
            }
            boolean hasBuilt = segment != null && segment.isWithin(prefix);
            int order = hasBuilt && hasChange ? segment.compareTo(changes.position()) : hasBuilt ? -1 : 1;
            inSegment = order <= 0;
            inChanges = hasChange && order >= 0;
            count = Math.addExact(inSegment ? segment.weight() : 0, inChanges ? changes.count() : 0);
        } while (count <= 0 && (inSegment || inChanges));
        return count > 0;
    }

    @Override
    public byte[] position() {
        return inChanges ? changes.position() : segment.position();
    }

    @Override
    public Object[] row() {
        return inChanges ? changes.row() : layout.row(segment);
    }

    @Override
    public long count() {
        return count;
    }

    @Override
    public void close() {
        changes.close();
    }
}
