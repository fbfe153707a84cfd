package dev.shunt.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SendQueueTest {
    /** The messages share one body, so that the test needs no such heap. */
    @Test
    @ExpectedToFail(
            value = "Queued bytes are bounded for each peer, and not for the node",
            withExceptions = AssertionError.class)
    void whatWaitsForNinePeersThatTakeNothingFitsTheHeap() {
        var message = new Message(Message.Kind.ONE_WAY, 1, 0, new byte[1 << 20]);
        var queues = new ArrayList<SendQueue>();
        long queued = 0;
        try {
            while (queues.size() < 9) {
                var queue = new SendQueue();
                queues.add(queue);
                while (queue.hasRoomFor(message)) {
                    queue.add(message, new CompletableFuture<>());
                    queued += message.body().length;
                }
            }
        } finally {
            queues.forEach(queue -> queue.failAll(new TransportException("closed")));
        }

        assertThat(queued).as("bytes queued").isLessThan(Runtime.getRuntime().maxMemory());
    }
}
