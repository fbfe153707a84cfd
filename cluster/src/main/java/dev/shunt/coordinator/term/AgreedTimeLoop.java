package dev.shunt.coordinator.term;

import dev.shunt.loop.EventLoop;
import java.time.Duration;

/** The node's loop with the agreed time of day, so that no part of a coordinator can read its own node's wall clock. */
record AgreedTimeLoop(EventLoop loop, AgreedClock clock) implements EventLoop {
    @Override
    public long wallMillis() {
        return clock.millis();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        loop.schedule(delay, task);
    }

    @Override
    public Duration now() {
        return loop.now();
    }

    @Override
    public long processorNanos() {
        return loop.processorNanos();
    }

    @Override
    public int cores() {
        return loop.cores();
    }
}
