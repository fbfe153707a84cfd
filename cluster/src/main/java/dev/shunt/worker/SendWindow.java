package dev.shunt.worker;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Holds an epoch's messages for one peer back while earlier ones are still to be written out. A level is sent all at once,
 * and a connection whose queue overflows is closed. Safe from any thread.
 */
final class SendWindow {
    private static final long MOST_BYTES_UNDER_WAY = 8 << 20;

    private final Function<byte[], CompletableFuture<?>> send;
    private final Executor executor;
    private final Queue<byte[]> waiting = new ArrayDeque<>();
    private long bytesUnderWay;

    /** {@code send} completes when the message is written out or lost. */
    SendWindow(Function<byte[], CompletableFuture<?>> send, Executor executor) {
        this.send = send;
        this.executor = executor;
    }

    void add(byte[] message) {
        synchronized (this) {
            waiting.add(message);
        }
        drain();
    }

    /** Drops what is still waiting. */
    synchronized void clear() {
        waiting.clear();
    }

    private void drain() {
        for (byte[] message = next(); message != null; message = next()) {
            int bytes = message.length;
            var _ = send.apply(message).whenComplete((_, _) -> {
                if (written(bytes)) {
                    executor.execute(this::drain);
                }
            });
        }
    }

    private synchronized byte[] next() {
        byte[] message = bytesUnderWay < MOST_BYTES_UNDER_WAY ? waiting.poll() : null;
        bytesUnderWay += message == null ? 0 : message.length;
        return message;
    }

    private synchronized boolean written(int bytes) {
        bytesUnderWay -= bytes;
        return !waiting.isEmpty();
    }
}
