package dev.shunt.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shunt.codec.Codec;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.fuzz.Allocation;
import dev.shunt.fuzz.Specimens;
import dev.shunt.ledger.Entry;
import dev.shunt.log.raft.LogMessages;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.VersionLayout;
import dev.shunt.topology.NodeId;
import dev.shunt.value.Interval;
import dev.shunt.value.RowCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes any bytes for what another node sends. The first line names the layer: the frames of a connection, the body of
 * one type of message, or a packed format within one. An exception only fails that message or its connection, so what
 * is looked for is an error, a hang, or memory out of proportion.
 */
public final class NodeFuzzer {
    private static final long BASE_BYTES = 32 << 20;
    private static final long BYTES_PER_INPUT_BYTE = 4 << 10;
    private static final UUID CLUSTER = new UUID(1, 1);
    private static final NodeId SELF = new NodeId(0);
    private static final Endpoint<byte[], byte[]> ECHO = new Endpoint<>("echo", byte[].class, byte[].class);

    private static final Map<String, Consumer<byte[]>> PACKED = Map.of(
            "frames", NodeFuzzer::receive,
            "changes", bytes -> new ChangeBlock(bytes, 1).forEach(change -> RowCodec.decode(change.row())),
            "exchange", dev.shunt.engine.exchange.ExchangeMessage::decode);

    private static final Map<String, Class<?>> BODIES = Stream.concat(
                    Stream.of(ToWorker.class, ToCoordinator.class, LogMessages.class)
                            .flatMap(holder -> Arrays.stream(holder.getFields()))
                            .filter(field -> field.getType() == Endpoint.class)
                            .map(NodeFuzzer::endpointIn)
                            .flatMap(endpoint -> Stream.<Class<?>>of(endpoint.request(), endpoint.reply())),
                    Stream.of(Entry.class, Entry.Abridged.class, VersionLayout.Edits.class, Failure.class))
            .filter(type -> type != Void.class && type != byte[].class)
            .collect(Collectors.toMap(Class::getSimpleName, type -> type, (first, _) -> first, TreeMap::new));

    private static final Founding FOUNDING = Founding.parse("known a");

    private NodeFuzzer() {}

    public static void fuzzerTestOneInput(byte[] input) {
        int newline = new String(input, ISO_8859_1).indexOf('\n');
        String layer = new String(input, 0, Math.max(0, newline), ISO_8859_1);
        byte[] bytes = Arrays.copyOfRange(input, newline + 1, input.length);
        Allocation.requireAtMost(BASE_BYTES + BYTES_PER_INPUT_BYTE * input.length, () -> {
            try {
                if (BODIES.containsKey(layer)) {
                    Codec.decode(bytes, BODIES.get(layer));
                } else {
                    PACKED.getOrDefault(layer, NodeFuzzer::receive).accept(bytes);
                }
            } catch (RuntimeException _) {
                // The sender would be told that its request has failed.
            }
        });
    }

    public static List<byte[]> seeds() {
        var changes = new ChangeBlock.Builder();
        byte[] row = RowCodec.encode(new Object[] {1L, "text", new BigDecimal("1e40"), 0.5, new Interval(1, 2, 3)});
        changes.add(new RowChange(new StoreId(1), new byte[] {1}, row));
        var seeds = new ArrayList<>(List.of(
                input("frames", conversation()),
                input("changes", changes.build().bytes()),
                input("exchange", new byte[] {1, 2, 0, 1, 2, 0, 1, 9})));
        BODIES.forEach((name, type) ->
                Specimens.of(type).forEach(specimen -> seeds.add(input(name, Codec.encode(specimen)))));
        return seeds;
    }

    private static void receive(byte[] bytes) {
        var services = new Services(SELF);
        services.add(ECHO, (_, request) -> CompletableFuture.completedFuture(request));
        var channel = new EmbeddedChannel(
                new Connection(new Caller(CLUSTER, () -> FOUNDING, SELF, services, new Revocations(), _ -> {})));
        try {
            channel.writeInbound(Unpooled.wrappedBuffer(bytes));
        } finally {
            channel.finishAndReleaseAll();
        }
    }

    private static byte[] conversation() {
        var outbox = new SendQueue();
        Stream.of(
                        Message.control(Message.Kind.HELLO, new Hello(CLUSTER, new NodeId(1), SELF).toBytes()),
                        Message.greeting(FOUNDING),
                        Message.PING,
                        new Message(Message.Kind.REQUEST, Message.laneOf(ECHO), 1, new byte[3]),
                        new Message(Message.Kind.ONE_WAY, 1, 2, new byte[3]))
                .forEach(message -> outbox.add(message, new CompletableFuture<>()));
        ByteBuf frames = Unpooled.buffer(outbox.nextBatchBytes());
        outbox.moveTo(frames);
        return ByteBufUtil.getBytes(frames);
    }

    private static byte[] input(String layer, byte[] bytes) {
        byte[] line = (layer + "\n").getBytes(ISO_8859_1);
        return ByteBuffer.allocate(line.length + bytes.length)
                .put(line)
                .put(bytes)
                .array();
    }

    private static Endpoint<?, ?> endpointIn(Field constant) {
        try {
            return (Endpoint<?, ?>) constant.get(null);
        } catch (IllegalAccessException e) {
            throw new LinkageError("The constant is public", e);
        }
    }
}
