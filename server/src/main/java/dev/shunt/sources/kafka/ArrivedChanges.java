package dev.shunt.sources.kafka;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** What has come of one of Debezium's transactions. A change that a connector sends again counts once. */
final class ArrivedChanges {
    /** Each takes a bit, so this bounds what one record can cost. */
    private static final int MOST_ORDERED = 1 << 28;

    private static final class OfTopic {
        private final BitSet orders = new BitSet();
        private long count;
    }

    private final Map<String, OfTopic> topics = new HashMap<>(2);
    private long lastMillis = Long.MIN_VALUE;
    private boolean hasEnded;

    /** @param order its place in the transaction, if it says so */
    void add(String topic, OptionalLong order, long sentMillis) {
        lastMillis = Math.max(lastMillis, sentMillis);
        OfTopic own = topics.computeIfAbsent(topic, _ -> new OfTopic());
        long place = order.orElse(-1);
        if (place < 0 || place >= MOST_ORDERED) {
            own.count++;
        } else if (!own.orders.get((int) place)) {
            own.orders.set((int) place);
            own.count++;
        }
    }

    void noteEnd() {
        hasEnded = true;
    }

    boolean hasEnded() {
        return hasEnded;
    }

    long countIn(String topic) {
        return topics.containsKey(topic) ? topics.get(topic).count : 0;
    }

    /** When the last was sent. */
    long lastMillis() {
        return lastMillis;
    }
}
