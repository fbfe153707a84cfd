package dev.shunt.gateway;

import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.Page;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import dev.shunt.value.ByteReader;
import dev.shunt.value.RowCodec;
import dev.shunt.value.RowCursor;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Takes pages from the shards' leaders in turn, with one request out to each, so that they all work at once. */
final class RemoteScan implements RowCursor {
    private record Pending(NodeId node, CompletableFuture<Page> page) {}

    private final Transport transport;
    private final Deque<Pending> pending = new ArrayDeque<>();
    private ByteReader rows;
    private int rowsLeft;

    RemoteScan(Transport transport, Map<NodeId, ToWorker.OpenScan> requests) {
        this.transport = transport;
        requests.forEach(
                (node, request) -> pending.add(new Pending(node, transport.call(node, ToWorker.OPEN_SCAN, request))));
    }

    @Override
    public Object[] next() {
        while (rowsLeft == 0) {
            if (pending.isEmpty()) {
                return null;
            }
            Page page = await(pending.getFirst());
            NodeId node = pending.removeFirst().node;
            page.more()
                    .ifPresent(scan -> pending.add(new Pending(node, transport.call(node, ToWorker.NEXT_PAGE, scan))));
            rows = new ByteReader(page.rows());
            rowsLeft = page.count();
        }
        rowsLeft--;
        return RowCodec.readRow(rows);
    }

    @Override
    public void close() {
        for (Pending unread : pending) {
            var _ = unread.page.thenAccept(page -> page.more().ifPresent(scan -> {
                var _ = transport.send(unread.node, ToWorker.CLOSE_SCAN, scan);
            }));
        }
        pending.clear();
    }

    private static Page await(Pending next) {
        try {
            return next.page.get();
        } catch (InterruptedException _) {
            throw CoordinatorLink.cancelled();
        } catch (ExecutionException failure) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "the read lost its point on " + next.node + ": "
                            + Futures.cause(failure).getMessage() + "; run it again");
        }
    }
}
