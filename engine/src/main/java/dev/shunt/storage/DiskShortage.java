package dev.shunt.storage;

import java.util.Optional;

/** How some work failed for want of room on a disk. */
public enum DiskShortage {
    /** It was refused, so as to leave the node enough room for its log, or for writers. */
    RESERVE_REACHED,
    /** The operating system refused a write. */
    NO_SPACE;

    /** An exception that can say whether it is one. */
    public interface Carrier {
        Optional<DiskShortage> diskShortage();
    }

    /** Looks through the causes too. Ask it on the node that failed: the JDK gives the error number only as the system's text. */
    public static Optional<DiskShortage> of(Throwable failure) {
        for (Throwable each = failure; each != null; each = each.getCause()) {
            if (each instanceof Carrier carrier) {
                return carrier.diskShortage();
            } else if (String.valueOf(each.getMessage()).contains("No space left on device")) {
                return Optional.of(NO_SPACE);
            }
        }
        return Optional.empty();
    }
}
