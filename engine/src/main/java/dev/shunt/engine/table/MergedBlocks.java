package dev.shunt.engine.table;

import dev.shunt.engine.row.Keys;
import dev.shunt.storage.StateReader;

/** Goes through the blocks of a range of keys. */
public final class MergedBlocks implements AutoCloseable {
    private final TableReader reader;
    private final byte[] prefix;
    private final byte[] from;
    private final StateReader.Entries directory;
    private boolean ended;

    MergedBlocks(TableReader reader, byte[] prefix, byte[] from) {
        this.reader = reader;
        this.prefix = prefix;
        this.from = from;
        this.directory = reader.directoryFrom(from);
        this.ended = !Keys.startsWith(from, prefix);
    }

    /** The next that has a row, or null at the end. */
    public MergedBlock next() {
        while (!ended && directory.next()) {
            Listing listing = Listing.decode(directory.key(), directory.value());
            ended = listing.fence() == null || !Keys.startsWith(listing.fence(), prefix);
            MergedBlock merged = reader.merged(listing, prefix, from);
            if (merged.size() > 0) {
                return merged;
            }
        }
        ended = true;
        return null;
    }

    @Override
    public void close() {
        directory.close();
    }
}
