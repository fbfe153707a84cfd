package dev.shunt.transport;

import dev.shunt.storage.DiskShortage;
import java.util.Optional;

/** A call got no reply, or its handler failed with something other than a {@code SqlException}. */
public final class TransportException extends RuntimeException implements DiskShortage.Carrier {
    private final transient Optional<DiskShortage> diskShortage;

    public TransportException(String message) {
        this(message, Optional.empty());
    }

    public TransportException(String message, Optional<DiskShortage> diskShortage) {
        super(message, null, false, false);
        this.diskShortage = diskShortage;
    }

    /** That of the handler's node. */
    @Override
    public Optional<DiskShortage> diskShortage() {
        return diskShortage;
    }
}
