package dev.shunt.ledger;

import dev.shunt.codec.Codec;
import dev.shunt.codec.ContentHash;
import dev.shunt.log.LogApplier;
import java.io.IOException;
import java.io.OutputStream;

/** The ledger after one entry. It never changes, so other threads can write and hash it while the log goes on. */
record LedgerSnapshot(Ledger.Saved saved) implements LogApplier.Snapshot {
    @Override
    public void writeTo(OutputStream output) throws IOException {
        Codec.write(saved, output);
    }

    @Override
    public long digest() {
        return ContentHash.of(saved);
    }
}
