package dev.shunt.simulation.network;

import dev.shunt.simulation.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** One direction of a node's link. Messages pass it in turn, so a small one waits for all the bytes ahead of it. */
final class Pipe {
    private record Waiting(int bytes, Runnable passed) {}

    private final World world;
    private final Queue<Waiting> queue = new ArrayDeque<>();
    private long bytesPerSecond;

    Pipe(World world) {
        this.world = world;
    }

    void setRate(long rate) {
        bytesPerSecond = rate;
    }

    void pass(int bytes, Runnable passed) {
        queue.add(new Waiting(bytes, passed));
        if (queue.size() == 1) {
            serve();
        }
    }

    private void serve() {
        world.after(Duration.ofSeconds(queue.element().bytes).dividedBy(bytesPerSecond), () -> {
            Waiting done = queue.remove();
            if (!queue.isEmpty()) {
                serve();
            }
            done.passed.run();
        });
    }
}
