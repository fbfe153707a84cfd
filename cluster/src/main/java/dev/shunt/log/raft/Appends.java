package dev.shunt.log.raft;

import dev.shunt.log.ReplicatedLog;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** Hands entries to Ratis in order, on a thread of its own, as Ratis blocks its caller while the disk is behind. */
final class Appends implements AutoCloseable {
    /** What an append costs in memory besides its bytes, roughly. */
    private static final int OVERHEAD_BYTES = 1024;

    private final RaftServer.Division division;
    private final long limitBytes;
    private final ClientId client = ClientId.randomId();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-append").daemon().factory());

    Appends(RaftServer.Division division, RaftSettings budget) {
        this.division = division;
        limitBytes = budget.pendingBytes();
    }

    /** Fails if {@code term} has ended by the time that the entry's turn comes. */
    CompletableFuture<byte[]> submit(long term, byte[] entry) {
        if (entry.length > ReplicatedLog.MAX_ENTRY_BYTES) {
            // Ratis would refuse it too, but would also depose the leader.
            return refusal("An entry of %d bytes is too large for the log".formatted(entry.length));
        }
        long cost = (long) entry.length + OVERHEAD_BYTES;
        CompletableFuture<byte[]> result = pendingBytes.addAndGet(cost) > limitBytes
                ? refusal("Too much is already waiting to be logged")
                : enqueue(term, entry);
        return result.whenComplete((_, _) -> pendingBytes.addAndGet(-cost));
    }

    static <T> CompletableFuture<T> refusal(String reason) {
        return CompletableFuture.failedFuture(new IOException(reason));
    }

    static RaftClientReply requireSuccess(RaftClientReply reply) {
        if (!reply.isSuccess()) {
            throw new CompletionException(reply.getException());
        }
        return reply;
    }

    @Override
    public void close() {
        thread.close();
    }

    private CompletableFuture<byte[]> enqueue(long term, byte[] entry) {
        try {
            return CompletableFuture.completedFuture(entry)
                    .thenComposeAsync(bytes -> write(term, bytes), thread)
                    .thenApply(reply ->
                            requireSuccess(reply).getMessage().getContent().toByteArray());
        } catch (RejectedExecutionException _) {
            return refusal("The log is closed");
        }
    }

    private CompletableFuture<RaftClientReply> write(long term, byte[] entry) {
        if (division.getInfo().getCurrentTerm() != term) {
            return refusal("This node no longer leads the log");
        }
        try {
            // Going through the server instead would add a hop to one of its threads.
            return ((RaftClientAsynchronousProtocol) division)
                    .submitClientRequestAsync(RaftClientRequest.newBuilder()
                            .setClientId(client)
                            .setServerId(division.getId())
                            .setGroupId(RatisNames.GROUP)
                            .setCallId(CallId.getAndIncrement())
                            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                            .setType(RaftClientRequest.writeRequestType())
                            .build());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
