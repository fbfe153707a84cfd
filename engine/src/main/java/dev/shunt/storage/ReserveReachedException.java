package dev.shunt.storage;

import java.io.IOException;
import java.util.Optional;

/** Thrown in place of a write that would take the room of the log, or of writers. */
public final class ReserveReachedException extends IOException implements DiskShortage.Carrier {
    private static final long serialVersionUID = 1;

    public ReserveReachedException() {
        super("the disk is too full to spill to");
    }

    @Override
    public Optional<DiskShortage> diskShortage() {
        return Optional.of(DiskShortage.RESERVE_REACHED);
    }
}
