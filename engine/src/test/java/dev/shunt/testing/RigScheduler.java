package dev.shunt.testing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** Decides when an {@link EngineRig}'s tasks run and its messages arrive. */
sealed interface RigScheduler extends Executor {
    void deliver(Runnable message);

    void await(CompletableFuture<?> future);

    /** Lets the backfills work between two epochs: a random part of what they can do, or with {@code wholly} all of it. */
    void runBackground(boolean wholly);

    /** All on the caller's thread, in an order drawn from a seed. Some messages come twice, perhaps epochs later. */
    final class Seeded implements RigScheduler {
        private final List<Runnable> ready = new ArrayList<>();
        private final Random random;

        Seeded(long seed) {
            this.random = new Random(seed);
        }

        @Override
        public void execute(Runnable task) {
            ready.add(task);
        }

        @Override
        public void deliver(Runnable message) {
            ready.add(message);
            if (random.nextInt(5) == 0) {
                ready.add(message);
            }
        }

        @Override
        public void await(CompletableFuture<?> future) {
            while (!future.isDone()) {
                if (!step()) {
                    throw new IllegalStateException("The engines wait for each other");
                }
            }
            future.join();
        }

        @Override
        public void runBackground(boolean wholly) {
            long steps = wholly || random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(50);
            while (steps > 0 && step()) {
                steps--;
            }
        }

        /** Returns whether there was anything to run. */
        boolean step() {
            if (ready.isEmpty()) {
                return false;
            }
            Collections.swap(ready, random.nextInt(ready.size()), ready.size() - 1);
            ready.removeLast().run();
            return true;
        }
    }

    record Pooled(Executor pool) implements RigScheduler {
        @Override
        public void execute(Runnable task) {
            pool.execute(task);
        }

        @Override
        public void deliver(Runnable message) {
            message.run();
        }

        @Override
        public void runBackground(boolean wholly) {
            LockSupport.parkNanos(1_000_000);
        }

        @Override
        public void await(CompletableFuture<?> future) {
            future.join();
        }
    }
}
