package dev.shunt.operator.ranking;

import dev.shunt.value.ArrayValue;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** A range of positions in a large partition, and what distant rows need to know of its rows, before an update and after it. */
final class RowPage {
    /** The page at one moment. */
    static final class Moment {
        /** Null if it shows no row. */
        Object[] summary;

        Object[] prefix;
        Object[] suffix;
    }

    /** The first page starts at the partition's key. */
    final byte[] start;

    final Moment before = new Moment();
    final Moment after = new Moment();

    /** Where the next page starts, or empty if there is none. */
    byte[] end = {};

    /** Its rows, of which a wide one counts as several. */
    long size;

    /** Whether rows were added to it or taken away. */
    boolean changed;

    /** What its trace holds for it, or null. */
    Object stored;

    RowPage(byte[] start) {
        this.start = start;
    }

    static RowPage decode(byte[] start, ArrayValue stored) {
        var page = new RowPage(start);
        List<Object> fields = stored.elements();
        page.stored = stored;
        page.end = HexFormat.of().parseHex((String) fields.get(0));
        page.size = (Long) fields.get(1);
        for (Moment moment : List.of(page.before, page.after)) {
            moment.summary = fields.get(2) instanceof ArrayValue summary
                    ? summary.elements().toArray()
                    : null;
            moment.prefix = ((ArrayValue) fields.get(3)).elements().toArray();
            moment.suffix = ((ArrayValue) fields.get(4)).elements().toArray();
        }
        return page;
    }

    /** One for which both moments are as this one is now. */
    RowPage copy() {
        var page = new RowPage(start);
        page.end = end;
        page.size = size;
        page.stored = stored;
        for (Moment moment : List.of(page.before, page.after)) {
            moment.summary = after.summary.clone();
            moment.prefix = after.prefix.clone();
            moment.suffix = after.suffix.clone();
        }
        return page;
    }

    ArrayValue encode() {
        return record(
                HexFormat.of().formatHex(end),
                size,
                after.summary == null ? null : record(after.summary),
                record(after.prefix),
                record(after.suffix));
    }

    private static ArrayValue record(Object... values) {
        return new ArrayValue(Arrays.asList(values));
    }

    Moment moment(boolean isNew) {
        return isNew ? after : before;
    }

    boolean isLast() {
        return end.length == 0;
    }

    /** Whether it ends after a position. */
    boolean reaches(byte[] position) {
        return isLast() || Arrays.compareUnsigned(position, end) < 0;
    }

    /** Whether its rows, or those whose frames reach them, may have other results. */
    boolean isDirty() {
        return changed || !Arrays.equals(before.prefix, after.prefix) || !Arrays.equals(before.suffix, after.suffix);
    }
}
