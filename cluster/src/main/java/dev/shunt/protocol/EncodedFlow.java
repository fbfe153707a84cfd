package dev.shunt.protocol;

import dev.shunt.codec.Codec;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.PreparedFlow;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * What a scan reads, encoded once for all its requests. Reads of a view mostly differ only in their filters, so a node remembers the rest.
 */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedFlow(byte[] unfiltered, byte[] filter) {
    /** {@code stores} are as the reader's version has them, which may be newer than the dataflow that the epoch ran. */
    public record FlowOverStores(Flow flow, Dataflow stores) {}

    public static EncodedFlow of(Flow flow, Dataflow stores) {
        return new EncodedFlow(
                Codec.encode(new FlowOverStores(withFilter(flow, Expression.TRUE), stores)),
                Codec.encode(flow.filter()));
    }

    /** As they are encoded. Decoded and compiled they take some fifty times as much. */
    private static final long MOST_KEPT_BYTES =
            Math.max(256 << 10, Runtime.getRuntime().maxMemory() / 2048);

    /** For the flows of one version of the graph, in which a store's number tells its shape. Safe from any thread. */
    public static final class FlowEncoder {
        /** A join is large, and all reads of a view have the same object, so it is known by that. */
        private record Unfiltered(Source source, List<Expression> columns, Expression copies) {
            @Override
            public int hashCode() {
                return 31 * (source instanceof Source.Stored ? source.hashCode() : System.identityHashCode(source))
                        + columns.hashCode();
            }

            @Override
            @SuppressWarnings("ReferenceEquality")
            public boolean equals(Object other) {
                return other instanceof Unfiltered flow
                        && (source instanceof Source.Stored ? source.equals(flow.source) : source == flow.source)
                        && flow.columns.equals(columns)
                        && flow.copies.equals(copies);
            }
        }

        private final BoundedCache<Unfiltered, byte[]> known = new BoundedCache<>(MOST_KEPT_BYTES);

        public EncodedFlow encode(Flow flow, Supplier<Dataflow> stores) {
            var key = new Unfiltered(flow.source(), flow.columns(), flow.copies());
            byte[] unfiltered = known.get(key);
            if (unfiltered != null) {
                return new EncodedFlow(unfiltered, Codec.encode(flow.filter()));
            }
            EncodedFlow encoded = of(flow, stores.get());
            known.put(key, encoded.unfiltered, encoded.unfiltered.length);
            return encoded;
        }
    }

    /** A flow as a scan needs it. */
    public record Decoded(Flow flow, Map<StoreId, Store> stores, PreparedFlow compiled) {}

    /** Safe from any thread. */
    public static final class FlowDecoder {
        /** @param tested the columns of the filter, for which the source is compiled too */
        private record Key(byte[] unfiltered, BitSet tested) {
            @Override
            public int hashCode() {
                return 31 * Arrays.hashCode(unfiltered) + tested.hashCode();
            }

            @Override
            public boolean equals(Object other) {
                return other instanceof Key key
                        && Arrays.equals(key.unfiltered, unfiltered)
                        && key.tested.equals(tested);
            }
        }

        private final BoundedCache<Key, Decoded> known;

        public FlowDecoder() {
            this(MOST_KEPT_BYTES);
        }

        FlowDecoder(long mostBytes) {
            known = new BoundedCache<>(mostBytes);
        }

        public Decoded decode(EncodedFlow encoded) {
            Expression filter = Codec.decode(encoded.filter, Expression.class);
            var key = new Key(encoded.unfiltered, Expressions.columns(filter));
            Decoded like = known.get(key);
            if (like == null) {
                FlowOverStores read = Codec.decode(encoded.unfiltered, FlowOverStores.class);
                Map<StoreId, Store> stores = read.stores.storesById();
                like = new Decoded(read.flow, stores, new PreparedFlow(withFilter(read.flow, filter), stores::get));
                known.put(key, like, encoded.unfiltered.length);
            }
            return new Decoded(withFilter(like.flow, filter), like.stores, like.compiled);
        }
    }

    private static Flow withFilter(Flow flow, Expression filter) {
        return new Flow(flow.source(), filter, flow.columns(), flow.copies());
    }
}
