package dev.shunt.simulation;

import dev.shunt.loop.EventLoop;
import dev.shunt.worker.ColdStart;
import java.time.Duration;

/** A warm-up that only takes time. With none, the process is warm from its start. */
final class SimulatedColdStart implements ColdStart {
    private final EventLoop loop;
    private final Duration time;
    private boolean over;

    SimulatedColdStart(EventLoop loop, Duration time) {
        this.loop = loop;
        this.time = time;
        over = time.isZero();
    }

    @Override
    public boolean isOver() {
        return over;
    }

    @Override
    public void warmUp(byte[] exercise) {
        loop.schedule(time, this::end);
    }

    @Override
    public void end() {
        over = true;
    }
}
