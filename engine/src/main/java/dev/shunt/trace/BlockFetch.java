package dev.shunt.trace;

import dev.shunt.value.vector.PackedColumns;
import java.util.BitSet;

/** The parts of some blocks of a run that a reader of some columns needs, stripe by stripe. Those that are neighbours make one stretch. */
final class BlockFetch {
    final long[] offsets;
    final int[] lengths;
    int stretches;

    private final int[] blocks;
    private final IndexPage[] pages;
    private final int count;
    private final BitSet columns;
    private final int stripes;

    /** @param pages for each of the first {@code count} blocks, its page */
    BlockFetch(int[] blocks, IndexPage[] pages, int count, BitSet columns) {
        this.blocks = blocks;
        this.pages = pages;
        this.count = count;
        this.columns = columns;
        int most = 1;
        for (int place = 0; place < count; place++) {
            most = Math.max(most, pages[place].stripes.count());
        }
        stripes = most;
        offsets = new long[count * stripes];
        lengths = new int[count * stripes];
        for (int stripe = 0; stripe < stripes; stripe++) {
            for (int place = 0; place < count; place++) {
                if (pages[place].stripes.isNeeded(stripe, columns)) {
                    add(pages[place].offset(blocks[place], stripe), pages[place].length(blocks[place], stripe));
                }
            }
        }
    }

    /** Reads and checks them. From {@code at} on there is room for all parts of the blocks, which take {@code length}, and for a long more. */
    void read(PackedRun run, byte[] bytes, int at, int length, RunBlock[] into) {
        run.read(offsets, lengths, stretches, bytes, at);
        int[][] parts = stripes == 1 ? null : new int[count][stripes];
        int next = at;
        int room = at + length;
        for (int stripe = 0; stripe < stripes; stripe++) {
            for (int place = 0; place < count; place++) {
                IndexPage page = pages[place];
                if (page.stripes.isNeeded(stripe, columns)) {
                    Extent part = page.part(blocks[place], stripe);
                    run.check(part, bytes, next);
                    if (page.stripes.count() == 1) {
                        into[place] = blockOf(run, place, new PackedColumns(bytes, next, run.index().commonValues));
                    } else {
                        parts[place][stripe] = next;
                    }
                    next += part.length();
                } else if (stripe < page.stripes.count()) {
                    room -= page.length(blocks[place], stripe);
                    parts[place][stripe] = ~room;
                }
            }
        }
        for (int place = 0; parts != null && place < count; place++) {
            IndexPage page = pages[place];
            if (page.stripes.count() > 1) {
                int rows = (int) (page.rowsBefore(blocks[place] + 1) - page.rowsBefore(blocks[place]));
                var locator = new StripedBlock(run, page, blocks[place], bytes, parts[place]);
                into[place] = blockOf(run, place, new PackedColumns(bytes, rows, run.index().commonValues, locator));
            }
        }
    }

    private RunBlock blockOf(PackedRun run, int place, PackedColumns packed) {
        return new RunBlock(run, packed, packed.rows(), run.index().width, pages[place].length(blocks[place]));
    }

    private void add(long offset, int length) {
        int last = stretches - 1;
        if (last >= 0 && offsets[last] + lengths[last] == offset && length <= Integer.MAX_VALUE - lengths[last]) {
            lengths[last] += length;
        } else {
            offsets[stretches] = offset;
            lengths[stretches++] = length;
        }
    }
}
