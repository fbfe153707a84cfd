package dev.shunt.work;

import java.io.IOException;
import java.util.Optional;

/**
 * Ends a piece of work with no result. Recovery switches on the type, and the message is only for people. An expression that fails
 * on a row is none of these: it gives NULL, and a check holds the row.
 */
public abstract sealed class WorkFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    private WorkFailure(String message, Throwable cause) {
        super(message, cause);
    }

    public static final class Cancelled extends WorkFailure {
        private static final long serialVersionUID = 1;

        Cancelled(String work) {
            super(work + " was cancelled", null);
        }
    }

    public static final class OutOfMemory extends WorkFailure {
        private static final long serialVersionUID = 1;

        private final transient WorkContext limit;
        private final long mostBytes;
        private final String indivisible;

        OutOfMemory(WorkContext needy, WorkContext limit, long mostBytes, String indivisible) {
            super("%s needs more memory than the %d bytes of %s".formatted(needy, mostBytes, limit), null);
            this.limit = limit;
            this.mostBytes = mostBytes;
            this.indivisible = indivisible;
        }

        /** Those of the {@link #limit}. */
        public long mostBytes() {
            return mostBytes;
        }

        /** Names the work if it alone is too large, however few rows are taken at a time. */
        public Optional<String> indivisible() {
            return Optional.ofNullable(indivisible);
        }

        /** The context that had no room: the work's own, one that it is a part of, or the node's. */
        public WorkContext limit() {
            return limit;
        }
    }

    /** Stored bytes are wrong or missing. Only a copy of that file from another replica mends it. */
    public static final class DamagedFile extends WorkFailure {
        private static final long serialVersionUID = 1;

        private final String file;

        public DamagedFile(String file, String how) {
            super("The file %s is damaged: %s".formatted(file, how), null);
            this.file = file;
        }

        public String file() {
            return file;
        }
    }

    /** The disk refused, as when it is full. What it already holds is not in doubt. */
    public static final class DiskError extends WorkFailure {
        private static final long serialVersionUID = 1;

        public DiskError(String file, IOException cause) {
            super("Cannot use the file %s: %s".formatted(file, cause.getMessage()), cause);
        }
    }
}
