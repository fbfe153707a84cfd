package dev.shunt.transport;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The messages that wait for one connection. Lanes take turns, a frame each, so a large transfer delays another
 * endpoint's message by one frame and not by its whole length. Bodies stay on the heap until the socket can take them.
 *
 * <p>A frame is its length, the message's kind, lane, call and size, and then a piece of the body.
 */
final class SendQueue {
    static final int HEADER_BYTES = 21;
    static final int MAX_PIECE_BYTES = 60 << 10;

    /** What the bookkeeping of a message costs, roughly. */
    private static final int OVERHEAD_BYTES = 200;

    private final Map<Integer, Lane> lanes = new HashMap<>();
    private final ArrayDeque<Lane> turns = new ArrayDeque<>();
    private final SendBudget.Account account;

    private record Queued(Message message, CompletableFuture<Void> written) {}

    private static final class Lane {
        final ArrayDeque<Queued> queue = new ArrayDeque<>();
        int offset;
    }

    /** One that cannot be given up. */
    SendQueue() {
        this(() -> {});
    }

    /** See {@link SendBudget#open}. */
    SendQueue(Runnable giveUp) {
        account = SendBudget.OF_THIS_HEAP.open(giveUp);
    }

    boolean hasRoomFor(Message message) {
        return account.hasRoomFor(message.body().length);
    }

    void add(Message message, CompletableFuture<Void> written) {
        Lane lane = lanes.computeIfAbsent(message.lane(), _ -> new Lane());
        if (lane.queue.isEmpty()) {
            turns.add(lane);
        }
        lane.queue.add(new Queued(message, written));
        account.add(message.body().length + OVERHEAD_BYTES);
    }

    boolean isEmpty() {
        return turns.isEmpty();
    }

    /** Enough room for what {@link #moveTo} will write, if messages are small. */
    int nextBatchBytes() {
        return (int) Math.min(account.bytes(), MAX_PIECE_BYTES + HEADER_BYTES);
    }

    /** Fills the buffer with frames, and gives the futures of the messages that ended in it. */
    List<CompletableFuture<Void>> moveTo(ByteBuf buffer) {
        var ended = new ArrayList<CompletableFuture<Void>>();
        while (!turns.isEmpty() && buffer.writableBytes() > HEADER_BYTES) {
            Lane lane = turns.remove();
            Message message = lane.queue.element().message();
            int size = message.body().length;
            int piece = Math.min(size - lane.offset, Math.min(MAX_PIECE_BYTES, buffer.writableBytes() - HEADER_BYTES));
            buffer.writeInt(HEADER_BYTES - Integer.BYTES + piece)
                    .writeByte(message.kind().code)
                    .writeInt(message.lane())
                    .writeLong(message.call())
                    .writeInt(size)
                    .writeBytes(message.body(), lane.offset, piece);
            lane.offset += piece;
            if (lane.offset == size) {
                lane.offset = 0;
                account.remove(size + OVERHEAD_BYTES);
                ended.add(lane.queue.remove().written());
            }
            if (!lane.queue.isEmpty()) {
                turns.add(lane);
            }
        }
        return ended;
    }

    void failAll(TransportException reason) {
        List<Queued> dropped =
                turns.stream().flatMap(lane -> lane.queue.stream()).toList();
        lanes.clear();
        turns.clear();
        account.clear();
        dropped.forEach(queued -> queued.written().completeExceptionally(reason));
    }
}
