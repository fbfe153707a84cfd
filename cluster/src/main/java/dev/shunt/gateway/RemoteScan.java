package dev.shunt.gateway;

import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.Page;
import dev.shunt.query.operator.MemoryAllowance;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import dev.shunt.value.ByteReader;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Takes pages from the shards' leaders in turn, with one request out to each, so that they all work at once. */
final class RemoteScan implements RowCursor {
    private static final MemoryAllowance MEMORY = MemoryAllowance.OF_PROCESS;

    record Request(NodeId node, ToWorker.OpenScan scan) {}

    /** {@code counted} fails if there was no room for the page when it came. */
    private record Pending(NodeId node, CompletableFuture<Page> page, CompletableFuture<Page> counted) {}

    private final Transport transport;
    private final long ticket;
    private final LongConsumer scanned;
    private final Predicate<NodeId> isRelieved;
    private final Deque<Pending> pending = new ArrayDeque<>();
    private final Map<NodeId, ToWorker.OpenScan> asked = new HashMap<>();
    private ByteReader rows;
    private int rowsLeft;
    private long heldBytes;

    RemoteScan(
            Transport transport,
            List<Request> requests,
            long ticket,
            Predicate<NodeId> isRelieved,
            LongConsumer scanned) {
        this.scanned = scanned;
        this.isRelieved = isRelieved;
        this.transport = transport;
        this.ticket = ticket;
        for (Request request : requests) {
            asked.put(request.node, request.scan);
            open(request.node, request.scan);
        }
    }

    /** For a scan that the caller has opened on one node. */
    RemoteScan(
            Transport transport,
            NodeId node,
            CompletableFuture<Page> first,
            long ticket,
            Predicate<NodeId> isRelieved) {
        this(transport, List.of(), ticket, isRelieved, _ -> {});
        expect(node, first);
    }

    @Override
    public Object[] next() {
        while (rowsLeft == 0) {
            releasePage();
            if (pending.isEmpty()) {
                return null;
            }
            Page page = await(pending.getFirst());
            NodeId node = pending.removeFirst().node;
            heldBytes = bytesOf(page);
            if (page.declined()) {
                asked.get(node).byShard().forEach(scan -> open(node, scan));
            }
            page.more().ifPresent(scan -> expect(node, transport.call(node, ToWorker.NEXT_PAGE, scan)));
            rows = new ByteReader(page.rows());
            rowsLeft = page.count();
            scanned.accept(page.scanned());
        }
        rowsLeft--;
        return RowCodec.readRow(rows);
    }

    @Override
    public void close() {
        releasePage();
        for (Pending unread : pending) {
            if (!unread.page.isDone()) {
                var _ = transport.send(unread.node, ToWorker.CANCEL_SCAN, ticket);
            }
            var _ = unread.counted.thenAccept(page -> MEMORY.giveBack(bytesOf(page)));
            var _ = unread.page.thenAccept(page -> page.more().ifPresent(scan -> {
                var _ = transport.send(unread.node, ToWorker.CLOSE_SCAN, scan);
            }));
        }
        pending.clear();
    }

    private void open(NodeId node, ToWorker.OpenScan scan) {
        expect(node, transport.call(node, ToWorker.OPEN_SCAN, scan));
    }

    private void expect(NodeId node, CompletableFuture<Page> page) {
        pending.add(new Pending(node, page, page.thenApply(arrived -> {
            MEMORY.take(bytesOf(arrived), "rows on their way from the shards");
            return arrived;
        })));
    }

    private void releasePage() {
        MEMORY.giveBack(heldBytes);
        heldBytes = 0;
        rows = null;
        rowsLeft = 0;
    }

    private static long bytesOf(Page page) {
        return page.rows().length;
    }

    private Page await(Pending next) {
        return await(next.node, next.counted, isRelieved);
    }

    /** A node's failure becomes the loss of the read's point. */
    static <R> R await(NodeId node, CompletableFuture<R> reply, Predicate<NodeId> isRelieved) {
        try {
            return ShardReplies.await(node, reply, isRelieved);
        } catch (InterruptedException _) {
            throw CoordinatorLink.cancelled();
        } catch (ExecutionException failure) {
            if (Futures.cause(failure) instanceof SqlException refusal && !isLoss(refusal.state())) {
                throw refusal;
            }
            throw lost(node, Futures.cause(failure).getMessage());
        }
    }

    private static SqlException lost(NodeId node, String why) {
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE, "the read lost its point on " + node + ": " + why + "; run it again");
    }

    /** A shard cancels a scan by itself only when its epoch is released. */
    private static boolean isLoss(SqlState state) {
        return state == SqlState.SERIALIZATION_FAILURE
                || state == SqlState.CLUSTER_UNAVAILABLE
                || state == SqlState.QUERY_CANCELED;
    }
}
