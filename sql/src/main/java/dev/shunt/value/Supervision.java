package dev.shunt.value;

import java.util.function.Supplier;

/**
 * Lets scans and functions count memory against whatever they work for, and stop when that is cancelled or passes its
 * limit. Outside {@link #call} all of this does nothing. Work that is stopped gives no result at all, so a view's rows
 * never depend on what a node has free.
 */
public final class Supervision {
    /** Smaller values are not worth counting. */
    public static final int LARGE_CHARACTERS = 16 << 10;

    /** Two bytes for a character, in the result and in one copy on the way to it. */
    private static final int BYTES_PER_CHARACTER = 4;

    private static final ScopedValue<Supervisor> CURRENT = ScopedValue.newInstance();

    private static final Supervisor NOBODY = new Supervisor() {
        @Override
        public void check() {}

        @Override
        public void reserve(long bytes) {}

        @Override
        public void release() {}
    };

    /** Its methods stop the query by throwing {@link Abort}. */
    public interface Supervisor {
        void check();

        /** Counts memory until the next {@link #release}. */
        void reserve(long bytes);

        void release();

        /** Counts a result that outlives its row. */
        default void hold(long bytes) {
            reserve(bytes);
        }

        /** May block until it is this work's turn. */
        default void beforeLongRead(long bytes) {}

        /** The parts of a {@link Packed} value have been made. They are garbage once the function that needs them has ended. */
        default void unpacked(long bytes) {}
    }

    /** Not a {@link SqlException}, as the shards evaluate leniently, and would turn that into NULL. */
    public static final class Abort extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final SqlException error;

        public Abort(SqlException error) {
            super(error.getMessage(), error, false, false);
            this.error = error;
        }

        public SqlException error() {
            return error;
        }
    }

    private Supervision() {}

    /** Throws a {@link SqlException} if the supervisor stops the work. */
    public static <T> T call(Supervisor supervisor, Supplier<T> work) {
        try {
            return ScopedValue.where(CURRENT, supervisor).call(work::get);
        } catch (Abort abort) {
            throw abort.error;
        } finally {
            supervisor.release();
        }
    }

    /** Runs work that has no effects, and gives null as soon as its long values pass a small limit. They are counted nowhere else. */
    public static <T> T callWithin(long mostBytes, Supplier<T> work) {
        try {
            return ScopedValue.where(CURRENT, new Limit(CURRENT.orElse(NOBODY), mostBytes))
                    .call(work::get);
        } catch (Limit.Passed _) {
            return null;
        }
    }

    private static final class Limit implements Supervisor {
        private static final class Passed extends RuntimeException {
            private static final long serialVersionUID = 1;
        }

        private final Supervisor outer;
        private long bytesLeft;

        Limit(Supervisor outer, long mostBytes) {
            this.outer = outer;
            bytesLeft = mostBytes;
        }

        @Override
        public void check() {
            outer.check();
        }

        @Override
        public void reserve(long bytes) {
            bytesLeft -= bytes;
            if (bytesLeft < 0) {
                throw new Passed();
            }
        }

        @Override
        public void release() {}
    }

    /** For work that must not fail any more. It is not stopped, and what it needs must have been reserved before. */
    public static <T> T exempt(Supplier<T> work) {
        return call(NOBODY, work);
    }

    /** What to throw for an error that must stop the work, and never become a NULL. */
    public static RuntimeException refusal(SqlException error) {
        return CURRENT.isBound() ? new Abort(error) : error;
    }

    /** For every loop that can run long. */
    public static void check() {
        if (CURRENT.isBound()) {
            CURRENT.get().check();
        }
    }

    /** For a source of rows, before each: whatever was computed from the last has been stored or sent by now. */
    public static void nextRow() {
        if (CURRENT.isBound()) {
            Supervisor supervisor = CURRENT.get();
            supervisor.release();
            supervisor.check();
        }
    }

    /** Call it before long rows are read, so that work which has to wait does so without them. */
    public static void beforeLongRead(long bytes) {
        if (CURRENT.isBound()) {
            CURRENT.get().beforeLongRead(bytes);
        }
    }

    static void unpacked(long bytes) {
        if (CURRENT.isBound()) {
            CURRENT.get().unpacked(bytes);
        }
    }

    /** Call it before making a text of this length. */
    public static void reserveText(long characters) {
        if (characters >= LARGE_CHARACTERS) {
            reserve(BYTES_PER_CHARACTER * characters);
        }
    }

    /** Counts a result that is kept beside those of other rows, as in a batch or a window. */
    public static void hold(long bytes) {
        if (bytes > 0 && CURRENT.isBound()) {
            CURRENT.get().hold(bytes);
        }
    }

    /** Counts memory until the next row. */
    public static void reserve(long bytes) {
        if (CURRENT.isBound()) {
            CURRENT.get().check();
            CURRENT.get().reserve(bytes);
        }
    }
}
