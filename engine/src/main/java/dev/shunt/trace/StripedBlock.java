package dev.shunt.trace;

import dev.shunt.value.vector.PackedColumns;

/** Finds the columns of a block that is cut into stripes. A part that its reader did not ask for is read once it turns out to be needed. */
final class StripedBlock implements PackedColumns.Locator {
    private final PackedRun run;
    private final IndexPage page;
    private final int block;
    private final byte[] bytes;
    private final int[] places;

    /** Where each part is, or the complement of where there is room for it. */
    private final int[] parts;

    StripedBlock(PackedRun run, IndexPage page, int block, byte[] bytes, int[] parts) {
        this.run = run;
        this.page = page;
        this.block = block;
        this.bytes = bytes;
        this.parts = parts;
        places = page.stripes.places;
    }

    @Override
    public int startOf(int column) {
        int place = places[column];
        int part = parts[(byte) place];
        part = part < 0 ? read((byte) place) : part;
        return part + PackedColumns.intAt(bytes, part + (place >>> Byte.SIZE));
    }

    private int read(int stripe) {
        run.readChecked(page.part(block, stripe), bytes, ~parts[stripe]);
        parts[stripe] = ~parts[stripe];
        return parts[stripe];
    }
}
