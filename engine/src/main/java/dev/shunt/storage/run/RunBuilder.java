package dev.shunt.storage.run;

import java.util.Arrays;

/** Packs entries, which come in ascending order, into a run. It grows if its first size was too small. */
public final class RunBuilder {
    private byte[] data;
    private int[] bounds;
    private int dataUsed;
    private int boundsUsed;

    public RunBuilder(int expectedEntries, int expectedDataBytes) {
        data = new byte[expectedDataBytes];
        bounds = new int[2 * expectedEntries + 1];
    }

    public void add(Cursor entry) {
        int keyEnd = Math.addExact(dataUsed, entry.keyLength());
        int end = Math.addExact(keyEnd, entry.valueLength());
        if (end > data.length) {
            data = Arrays.copyOf(data, Math.max(end, 2 * data.length));
        }
        if (boundsUsed + 3 > bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * bounds.length + 1);
        }
        entry.copyKey(data, dataUsed);
        entry.copyValue(data, keyEnd);
        bounds[boundsUsed++] = dataUsed;
        bounds[boundsUsed++] = entry.deleted() ? ~keyEnd : keyEnd;
        dataUsed = end;
    }

    /** About what the run would take if it were built now. */
    public long heapBytes() {
        return dataUsed + (long) Integer.BYTES * boundsUsed;
    }

    public Run build(long firstEpoch, long lastEpoch) {
        bounds[boundsUsed] = dataUsed;
        boolean tight = data.length - dataUsed <= dataUsed / 8;
        return new Run(
                tight ? data : Arrays.copyOf(data, dataUsed),
                bounds.length == boundsUsed + 1 ? bounds : Arrays.copyOf(bounds, boundsUsed + 1),
                firstEpoch,
                lastEpoch);
    }
}
