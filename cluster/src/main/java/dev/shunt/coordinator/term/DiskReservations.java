package dev.shunt.coordinator.term;

/**
 * What writers must still leave to the running migrations. A checkpoint tells what those have used only once it holds their files.
 * Until then the files would count twice, as gone from the disk and as yet to come, and writers would be stopped for room that is there.
 */
final class DiskReservations {
    private long promisedBytes;

    /** The most so far, since a backfill's files are no longer reported when it ends, which is before their checkpoint. */
    private long writtenBytes;

    /**
     * @param promised to the migrations that are building, on each node
     * @param written what their running backfills have put on an average node, with the copies of other nodes' files
     */
    void heard(long promised, long written) {
        writtenBytes = promised == promisedBytes ? Math.max(writtenBytes, written) : written;
        promisedBytes = promised;
    }

    /** @param unsaved the part of {@code promised} that no checkpoint on the node accounts for */
    long unspentBytes(long promised, long unsaved) {
        return promised == promisedBytes ? Math.clamp(promised - writtenBytes, 0, unsaved) : unsaved;
    }
}
