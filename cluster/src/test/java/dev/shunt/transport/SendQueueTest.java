package dev.shunt.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SendQueueTest {
    /** The messages share one body, so that the test needs no such heap. */
    @Test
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

    @Test
    void theLongestQueueMakesRoomForAPeerThatKeepsUp() {
        var budget = new SendBudget(130 << 20, 160 << 20);
        var givenUp = new ArrayList<String>();
        SendBudget.Account longest = budget.open(() -> givenUp.add("longest"));
        SendBudget.Account shorter = budget.open(() -> givenUp.add("shorter"));
        SendBudget.Account healthy = budget.open(() -> givenUp.add("healthy"));
        longest.add(100 << 20);
        shorter.add(60 << 20);
        assertThat(givenUp).isEmpty();

        assertThat(longest.hasRoomFor(1)).isFalse();
        assertThat(healthy.hasRoomFor(Message.MAX_BODY_BYTES)).isTrue();
        healthy.add(Message.MAX_BODY_BYTES);
        assertThat(givenUp).containsExactly("longest");

        longest.clear();
        healthy.remove(Message.MAX_BODY_BYTES);
        assertThat(shorter.hasRoomFor(70 << 20)).isTrue();
    }
}
