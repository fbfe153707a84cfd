package dev.shunt.upgrade.released;

import java.io.IOException;
import java.nio.file.Path;

/** Something in a released build's folder cannot be used. Any other {@link IOException} is a fault of the moment. */
public final class UnreadableFolderException extends IOException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** The file fails its checksum, is cut short or is gone. Another node's copy may be sound. */
        DAMAGED,
        /** The folder is not in disk format 5. */
        OTHER_FORMAT,
        /** The folder has no such log, or no replica at that checkpoint. */
        NOT_HELD,
        /** The replica has installed a later checkpoint, which it does only once that is committed. So the chosen log is too old. */
        AHEAD
    }

    private final Reason reason;
    private final transient Path file;

    UnreadableFolderException(Reason reason, Path file, String problem, Throwable cause) {
        super(file + " " + problem, cause);
        this.reason = reason;
        this.file = file;
    }

    static UnreadableFolderException damaged(Path file, String how) {
        return new UnreadableFolderException(Reason.DAMAGED, file, "is damaged: " + how, null);
    }

    static UnreadableFolderException damaged(Path file, Throwable cause) {
        return new UnreadableFolderException(Reason.DAMAGED, file, "is damaged: " + cause.getMessage(), cause);
    }

    public Reason reason() {
        return reason;
    }

    public Path file() {
        return file;
    }
}
