package dev.shunt.protocol;

import dev.shunt.codec.Codec;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.expression.Expression;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What a scan reads, encoded once for all its requests. Reads of a view mostly differ only in their filters, so a node remembers the rest.
 */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedFlow(byte[] unfiltered, byte[] filter) {
    /** {@code stores} are as the reader's version has them, which may be newer than the dataflow that the epoch ran. */
    public record FlowOverStores(Flow flow, Dataflow stores) {
        private FlowOverStores withFilter(Expression filter) {
            return new FlowOverStores(new Flow(flow.source(), filter, flow.columns(), flow.copies()), stores);
        }
    }

    public static EncodedFlow of(Flow flow, Dataflow stores) {
        return new EncodedFlow(
                Codec.encode(new FlowOverStores(flow, stores).withFilter(Expression.TRUE)),
                Codec.encode(flow.filter()));
    }

    /** Safe from any thread. */
    public static final class FlowDecoder {
        /** As they are encoded. Decoded they take some ten times as much. */
        private static final int MOST_BYTES = 512 << 10;

        private final SequencedMap<ByteBuffer, FlowOverStores> known = new LinkedHashMap<>(16, 0.75f, true);
        private int bytes;

        public FlowOverStores decode(EncodedFlow encoded) {
            var key = ByteBuffer.wrap(encoded.unfiltered);
            FlowOverStores unfiltered = recall(key);
            if (unfiltered == null) {
                unfiltered = Codec.decode(encoded.unfiltered, FlowOverStores.class);
                remember(key, unfiltered);
            }
            return unfiltered.withFilter(Codec.decode(encoded.filter, Expression.class));
        }

        private synchronized FlowOverStores recall(ByteBuffer key) {
            return known.get(key);
        }

        private synchronized void remember(ByteBuffer key, FlowOverStores decoded) {
            if (key.capacity() <= MOST_BYTES / 4 && known.put(key, decoded) == null) {
                bytes += key.capacity();
                while (bytes > MOST_BYTES) {
                    bytes -= known.pollFirstEntry().getKey().capacity();
                }
            }
        }
    }
}
