package dev.shunt.gateway;

import dev.shunt.database.Database.TableKeys;
import dev.shunt.database.RowLocks;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.KeyBounds;
import dev.shunt.protocol.KeysWritten;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.WritePart;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The locks that this node's transactions hold. The coordinator keeps them only in memory, so the next is told of them. */
final class RemoteLocks {
    /** Of one transaction. Any more are lost with the coordinator. */
    private static final int MOST_REMEMBERED = 1 << 16;

    /** A little less than the coordinator makes others wait. */
    private static final Duration SAFE_FOR = Duration.ofSeconds(4);

    private final CoordinatorLink coordinator;
    private final Map<Long, Held> open = new ConcurrentHashMap<>();
    private long term;

    RemoteLocks(CoordinatorLink coordinator) {
        this.coordinator = coordinator;
    }

    RowLocks open(WritePart.Id holder) {
        var locks = new Held(holder);
        open.put(locks.number(), locks);
        return locks;
    }

    List<Long> holders() {
        return List.copyOf(open.keySet());
    }

    /** For a request that takes locks. Empty if an open transaction still has one, so that it must be sent again. */
    static <T> Optional<T> unlessLocked(Supplier<T> request) {
        try {
            return Optional.of(request.get());
        } catch (SqlException refusal) {
            if (refusal.state() != SqlState.LOCK_NOT_AVAILABLE) {
                throw refusal;
            }
            return Optional.empty();
        }
    }

    /** The link must know that term's coordinator already. */
    synchronized void learn(long newTerm) {
        if (newTerm > term) {
            term = newTerm;
            open.values().forEach(Held::lockAgain);
        }
    }

    /** What asks for locks along with something else, and what is to be run once they have been granted. */
    record Request(ToCoordinator.Locks message, Runnable granted) {}

    Request request(RowLocks locks, List<TableKeys> keys) {
        return open.get(locks.number()).request(written(keys));
    }

    /** The coordinator has given up these locks by itself, as their transaction has committed its deletions. */
    void released(long number) {
        open.get(number).released = true;
    }

    private static KeysWritten written(List<TableKeys> tables) {
        var written = new KeysWritten.Builder(Integer.MAX_VALUE);
        tables.forEach(some -> some.keys()
                .forEach(key -> written.add(RowChange.delete(some.table().id(), key))));
        return written.build(true);
    }

    private final class Held implements RowLocks {
        private final WritePart.Id holder;

        /** With the number of the request that first got each. */
        private final Long2LongOpenHashMap hashes = new Long2LongOpenHashMap(0);

        private final KeyBounds.Builder bounds = new KeyBounds.Builder();
        /** No later than the last grant. */
        private long grantedAt;

        private long requests;

        /** The last request that may have got more than is remembered: it was too large, or is not answered. */
        private long lastUnsure;

        private boolean released;

        /** That request may reach the coordinator after the commit. */
        private boolean askedAgain;

        Held(WritePart.Id holder) {
            this.holder = holder;
        }

        @Override
        public long number() {
            return holder.sequence();
        }

        @Override
        public void lock(List<TableKeys> keys) {
            lock(written(keys));
            grantedAt = System.nanoTime();
        }

        @Override
        public boolean renew(List<TableKeys> keys) {
            boolean due = System.nanoTime() - grantedAt > SAFE_FOR.toNanos();
            if (due) {
                lock(keys);
            }
            return due;
        }

        @Override
        public void lockTable(StoreId table) {
            lock(new KeysWritten(List.of(KeyBounds.ofWholeTable(table)), Optional.empty()));
        }

        @Override
        public void unlock(StoreId table, List<byte[]> keys) {
            unlock(Optional.of(ToCoordinator.HashedKeys.of(table, keys).hashes()));
        }

        @Override
        public long mark() {
            return requests;
        }

        @Override
        public synchronized void unlockSince(long mark) {
            if (requests == mark) {
                return;
            }
            unlock(Optional.of(hashes.keySet()
                    .longStream()
                    .filter(hash -> hashes.get(hash) > mark)
                    .toArray()));
            if (lastUnsure > mark) {
                var _ = coordinator.call(ToCoordinator.UNLOCK, new ToCoordinator.Unlock(holder, Optional.empty()));
                lockAgain();
                lastUnsure = 0;
            }
            requests = mark;
        }

        @Override
        public synchronized void close() {
            open.remove(number());
            hashes.clear();
            if (!released || askedAgain) {
                unlock(Optional.empty());
            }
        }

        private void lock(KeysWritten keys) {
            Request request = request(keys);
            Supplier<Boolean> attempt = () -> {
                var _ = coordinator.ask(ToCoordinator.LOCK, request.message);
                return true;
            };
            boolean granted = false;
            while (!granted) {
                granted = unlessLocked(attempt).isPresent();
            }
            request.granted.run();
        }

        private Request request(KeysWritten keys) {
            grantedAt = System.nanoTime();
            long unsureBefore = lastUnsure;
            lastUnsure = ++requests;
            return new Request(new ToCoordinator.Locks(holder, keys, false), () -> {
                if (keys.hashes().isPresent() && remember(keys.hashes().get(), keys.bounds())) {
                    lastUnsure = unsureBefore;
                }
            });
        }

        /** False if there is no room for all. */
        private synchronized boolean remember(long[] granted, List<KeyBounds> within) {
            long room = MOST_REMEMBERED - (long) hashes.size();
            LongStream.of(granted).limit(room).forEach(hash -> hashes.putIfAbsent(hash, requests));
            within.forEach(bounds::add);
            return granted.length <= room;
        }

        private synchronized void lockAgain() {
            if (!hashes.isEmpty()) {
                askedAgain = true;
                var keys = new KeysWritten(
                        bounds.build(), Optional.of(hashes.keySet().toLongArray()));
                var _ = coordinator.call(ToCoordinator.LOCK, new ToCoordinator.Locks(holder, keys, true));
            }
        }

        /** If this is lost, the next to come takes the locks a few seconds after the transaction has ended. */
        private synchronized void unlock(Optional<long[]> some) {
            some.ifPresentOrElse(given -> LongStream.of(given).forEach(hashes::remove), hashes::clear);

            var _ = coordinator.call(ToCoordinator.UNLOCK, new ToCoordinator.Unlock(holder, some));
        }
    }
}
