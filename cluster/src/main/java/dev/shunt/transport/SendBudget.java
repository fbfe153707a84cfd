package dev.shunt.transport;

import dev.shunt.memory.MemoryPool;
import dev.shunt.memory.NodeShare;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes that wait to be sent, for each peer and for all together. Once all have too many, a queue may grow only
 * to an equal share, and the longest is given up. So peers that take nothing do not use up the room of those that keep up.
 */
final class SendBudget {
    /** Room for two of the largest messages, or an eighth of the heap. */
    private static final long MOST_FOR_ONE_PEER =
            Math.max(2L * Message.MAX_BODY_BYTES, Runtime.getRuntime().maxMemory() / 8);

    static final SendBudget OF_THIS_HEAP =
            new SendBudget(MOST_FOR_ONE_PEER, Math.max(MOST_FOR_ONE_PEER, NodeShare.SEND_QUEUES.limitBytes()));

    static {
        MemoryPool.OF_PROCESS.count(OF_THIS_HEAP.total::get);
    }

    /** A shorter queue is never refused or given up for the sake of others. */
    private static final long LONG_BYTES = 1 << 20;

    private final long mostForOne;
    private final long mostForAll;
    private final AtomicLong total = new AtomicLong();
    private final Set<Account> longQueues = ConcurrentHashMap.newKeySet();

    SendBudget(long mostForOne, long mostForAll) {
        this.mostForOne = mostForOne;
        this.mostForAll = mostForAll;
    }

    /** {@code giveUp} is called from any thread, perhaps more than once, and must soon empty the queue. */
    Account open(Runnable giveUp) {
        return new Account(giveUp);
    }

    /** What one queue holds. Only one thread may change it. */
    final class Account {
        private final Runnable giveUp;
        private final AtomicLong bytes = new AtomicLong();

        private Account(Runnable giveUp) {
            this.giveUp = giveUp;
        }

        long bytes() {
            return bytes.get();
        }

        boolean hasRoomFor(long more) {
            return bytes() + more <= mostForOne && (total.get() + more <= mostForAll || isWithinItsShare());
        }

        private boolean isWithinItsShare() {
            return bytes() < Math.max(LONG_BYTES, mostForAll / Math.max(1, longQueues.size()));
        }

        void add(long more) {
            if (bytes.addAndGet(more) >= LONG_BYTES) {
                longQueues.add(this);
            }
            if (total.addAndGet(more) > mostForAll) {
                longQueues.stream()
                        .filter(other -> !other.equals(this) && !other.isWithinItsShare())
                        .max(Comparator.comparingLong(Account::bytes))
                        .ifPresent(longest -> longest.giveUp.run());
            }
        }

        void remove(long fewer) {
            long before = bytes.getAndAdd(-fewer);
            if (before >= LONG_BYTES && before - fewer < LONG_BYTES) {
                longQueues.remove(this);
            }
            total.addAndGet(-fewer);
        }

        void clear() {
            remove(bytes());
        }
    }
}
