package dev.shunt.trace;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Sizes;
import dev.shunt.value.ByteWriter;
import dev.shunt.value.vector.PackedColumns;
import java.util.ArrayList;
import java.util.List;

/** Writes one {@link RunSegment}: its blocks, a group at a time and in each group stripe by stripe; then its filter, its page and its zones. */
final class SegmentWriter {
    /** For each row of {@link Sizes#bufferRows}, which makes 1 MiB. A stripe with a 30th of the bytes then still fills eight pages. */
    private static final int BYTES_OF_A_GROUP = 16;

    /** A segment that is shorter than this part of a group is read at once anyway. */
    private static final int LEAST_STRIPED_SHARE = 4;

    /** Its stripes are chosen by this part of a group. */
    private static final int SAMPLED_SHARE = 32;

    private final BatchShape shape;
    private final RunFormat format;
    private final RunOutput output;
    private final long mostGroupBytes;
    private final Fences.Builder fences = new Fences.Builder();
    private final Zones zones;
    private final List<byte[]> group = new ArrayList<>();
    private final ByteWriter part;
    private long groupBytes;
    private long rows;

    /** Null until they are chosen. */
    private Stripes stripes;

    private IndexPage.Builder page;

    /** What the run's index keeps of it. */
    record Written(long rows, Extent filter, Extent page, Extent zones, ValueRanges ranges) {}

    /** @param scratch is empty between its calls */
    SegmentWriter(BatchShape shape, Sizes sizes, RunFormat format, RunOutput output, ByteWriter scratch) {
        this.shape = shape;
        this.format = format;
        this.output = output;
        part = scratch;
        mostGroupBytes = (long) BYTES_OF_A_GROUP * sizes.bufferRows();
        zones = new Zones(shape.width());
    }

    /** @param ranges those of some rows that include the block's */
    void addBlock(byte[] block, ValueRanges ranges, byte[] fence, int fenceLength) {
        fences.add(fence, fenceLength);
        zones.addBlock(ranges);
        group.add(block);
        groupBytes += block.length;
        rows += PackedColumns.rowsIn(block);
        if (stripes == null && groupBytes >= mostGroupBytes / SAMPLED_SHARE) {
            stripes = chooseStripes();
        }
        if (stripes != null && (stripes.count() == 1 || groupBytes >= mostGroupBytes)) {
            writeGroup();
        }
    }

    private void writeGroup() {
        if (page == null) {
            stripes = stripes == null || groupBytes < mostGroupBytes / LEAST_STRIPED_SHARE ? Stripes.ONE : stripes;
            page = new IndexPage.Builder(format, output.size(), stripes);
        }
        var parts = new Extent[group.size()][stripes.count()];
        for (int stripe = 0; stripe < stripes.count(); stripe++) {
            for (int block = 0; block < parts.length; block++) {
                stripes.cut(group.get(block), stripe, part);
                parts[block][stripe] = output.append(part);
            }
        }
        for (int block = 0; block < parts.length; block++) {
            page.add(parts[block], PackedColumns.rowsIn(group.get(block)));
        }
        group.clear();
        groupBytes = 0;
    }

    private Stripes chooseStripes() {
        if (format == RunFormat.WHOLE_BLOCKS) {
            return Stripes.ONE;
        }
        var bytes = new long[shape.width() + 1];
        for (byte[] block : group) {
            for (int column = 0; column < bytes.length; column++) {
                bytes[column] += PackedColumns.endIn(block, column) - PackedColumns.startIn(block, column);
            }
        }
        return Stripes.choose(bytes, rows, shape.order().columns(shape.order().leadingKeys()));
    }

    /** @param end the next block's fence, or else the run's last position */
    Written finish(BloomFilter filter, byte[] end, int endLength) {
        writeGroup();
        filter.write(part);
        Extent ofFilter = output.append(part);
        fences.add(end, endLength);
        page.write(fences, part);
        Extent ofPage = output.append(part);
        if (format == RunFormat.STRIPED) {
            zones.write(part);
        }
        return new Written(rows, ofFilter, ofPage, output.append(part), zones.ofAll);
    }
}
