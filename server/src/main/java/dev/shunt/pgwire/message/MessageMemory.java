package dev.shunt.pgwire.message;

import dev.shunt.memory.ClientShare;
import dev.shunt.memory.HeapSizes;
import dev.shunt.memory.MemoryAccount;
import dev.shunt.memory.MemoryPool;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The room that a node's connections share for their messages. Large ones wait in a line of their own, and small ones in none. */
public final class MessageMemory {
    private static final int LARGE_LENGTH = 256 << 10;

    private final MemoryPool pool;
    private final Duration patience;
    private final WaitingLine ordinaryLine = new WaitingLine();
    private final WaitingLine largeLine = new WaitingLine();

    public MessageMemory(MemoryPool pool, Duration patience) {
        this.pool = pool;
        this.patience = patience;
    }

    public Room open() {
        return new Room();
    }

    /** The session whose messages a room is for. */
    public interface Holder {
        /** The messages that fill a share may all wait for the transaction that has overdrawn, so its own must not wait for them. */
        default boolean isOverdrawn() {
            return false;
        }

        /** Runs the wait so that a cancel or a timeout interrupts it. */
        default void awaitInterruptibly(Runnable wait) {
            wait.run();
        }
    }

    /** What one connection holds for the message that it is handling. */
    public final class Room {
        private final MemoryAccount ordinary = pool.open(ClientShare.MESSAGES);
        private final MemoryAccount large = pool.open(ClientShare.LARGE_MESSAGES);
        private final MemoryAccount overdraft = pool.open(ClientShare.OVERDRAWN_MESSAGES);
        private final MemoryAccount work = pool.open(ClientShare.MESSAGES);
        private final List<MemoryAccount> accounts = List.of(ordinary, large, overdraft, work);
        private Holder holder = new Holder() {};
        private Optional<WaitingLine> hadItsTurnIn = Optional.empty();

        private Room() {}

        public void assignTo(Holder session) {
            holder = session;
        }

        /** Room for work on the message, until the next is read. It never waits, and a later call uses the same room again. */
        public boolean tryBorrow(long bytes) {
            return work.tryGrowTo(bytes);
        }

        /** Waits for room for the message, and for its text at two bytes a character. Throws a {@link SqlException} if there is none. */
        void take(int length) {
            long bytes = HeapSizes.ofArray(length) + HeapSizes.ofArray(2L * length);
            MemoryAccount account = length < LARGE_LENGTH ? ordinary : large;
            if (bytes > account.limitBytes()) {
                throw new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory for a message of %d bytes: this node has room for about %d. Send it in parts, or give the node more --memory"
                                .formatted(length, account.limitBytes() / 3));
            }
            boolean isOverdrawn = holder.isOverdrawn();
            boolean skipsTheLine = bytes <= MemoryAccount.SMALL_BYTES || isOverdrawn;
            if (!(skipsTheLine && account.tryResize(bytes)) && !(isOverdrawn && overdraft.tryResize(bytes))) {
                holder.awaitInterruptibly(
                        () -> await(length < LARGE_LENGTH ? ordinaryLine : largeLine, account, bytes));
            }
        }

        void release() {
            accounts.forEach(MemoryAccount::release);
            hadItsTurnIn.ifPresent(WaitingLine::moved);
            hadItsTurnIn = Optional.empty();
        }

        private void await(WaitingLine line, MemoryAccount account, long bytes) {
            hadItsTurnIn = switch (line.await(() -> account.tryResize(bytes), patience)) {
                case IN_TURN -> Optional.of(line);
                case PASSED_THE_HEAD -> Optional.empty();
                case GAVE_UP ->
                    throw new SqlException(
                            SqlState.OUT_OF_MEMORY,
                            "this node has no room for so large a message now; try again later");
            };
        }
    }
}
