package dev.shunt.sources.kafka;

import java.util.function.Supplier;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Ends a poll once its records have inflated to enough bytes, for which the consumer has no setting. At a record that cannot be deserialized, a poll
 * returns those before it, and the next poll tries that record again.
 */
final class MeteredDeserializer extends ByteArrayDeserializer {
    private static final ScopedValue<Meter> METER = ScopedValue.newInstance();

    /** The poll gives at least one record if there is any. */
    static <T> T within(long enoughBytes, Supplier<T> poll) {
        return ScopedValue.where(METER, new Meter(enoughBytes)).call(poll::get);
    }

    @Override
    public byte[] deserialize(String topic, Headers headers, byte[] data) {
        if (METER.isBound()) {
            METER.get().count(headers, data);
        }
        return data;
    }

    private static final class Meter {
        private long bytesLeft;
        private Headers ofLastRecord;

        Meter(long bytes) {
            bytesLeft = bytes;
        }

        /** A record's key and value come with the same headers, and either may be missing. */
        @SuppressWarnings("ReferenceEquality")
        void count(Headers headers, byte[] keyOrValue) {
            if (headers != ofLastRecord) {
                if (bytesLeft < 0) {
                    throw new SerializationException("left for the next poll");
                }
                ofLastRecord = headers;
                bytesLeft -= Polls.bytesOf(headers);
            }
            bytesLeft -= Polls.lengthOf(keyOrValue);
        }
    }
}
