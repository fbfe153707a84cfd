package dev.shunt.sources.sink;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * Bounds the heap that sources take to parse JSON and arrays. A tree of many small parts takes 25 times its text, so the size of a
 * record says little. Large ones are made one at a time in the whole process, and the largest not at all.
 */
public final class LargeTrees {
    public static final int MOST_PARTS_WITHOUT_A_TURN = 10_000;

    /** A part takes about 64 bytes. A million is about what fits a row. */
    public static final long MOST_PARTS = Math.max(1 << 20, Runtime.getRuntime().maxMemory() / 8 / 64);

    private static final ReentrantLock TURN = new ReentrantLock(true);

    private LargeTrees() {}

    /** Whether a tree of this JSON may be made only {@link #inTurn}. A tombstone's is null. */
    public static boolean isOne(byte[] json) {
        return json != null && exceeds(MOST_PARTS_WITHOUT_A_TURN, json.length, at -> json[at]);
    }

    static boolean isOne(String text) {
        return exceeds(MOST_PARTS_WITHOUT_A_TURN, text.length(), text::charAt);
    }

    /** @throws Unreadable if the heap has no room for its tree */
    public static void requireRoomFor(byte[] json) {
        if (exceeds(MOST_PARTS, json.length, at -> json[at])) {
            throw new Unreadable(tooMany());
        }
    }

    static boolean hasRoomFor(String text) {
        return !exceeds(MOST_PARTS, text.length(), text::charAt);
    }

    public static String tooMany() {
        return "it has over %d keys, values and brackets, and a node with this much memory parses no more"
                .formatted(MOST_PARTS);
    }

    /** The work must not keep its tree. */
    public static void inTurnIf(boolean isLarge, Runnable work) {
        if (isLarge) {
            var _ = inTurn(() -> {
                work.run();
                return work;
            });
        } else {
            work.run();
        }
    }

    /** The result must not hold a large tree. */
    public static <T> T inTurn(Supplier<T> work) {
        try {
            TURN.lockInterruptibly();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw Halt.restarting("its run has ended");
        }
        try {
            return work.get();
        } finally {
            TURN.unlock();
        }
    }

    /** Counts what begins a part, outside of quotes. PostgreSQL's arrays are quoted as JSON is. */
    private static boolean exceeds(long mostParts, int length, IntUnaryOperator characterAt) {
        long parts = 0;
        boolean isQuoted = false;
        for (int at = 0; length > mostParts && at < length && parts <= mostParts; at++) {
            switch (characterAt.applyAsInt(at)) {
                case '\\' -> at++;
                case '"' -> isQuoted = !isQuoted;
                case ',', ':', '[', '{' -> parts += isQuoted ? 0 : 1;
                default -> {}
            }
        }
        return parts > mostParts;
    }
}
