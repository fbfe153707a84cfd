package dev.shunt.transport;

import dev.shunt.codec.Codec;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The endpoints that a node serves. */
final class Services {
    private static final Logger LOG = LoggerFactory.getLogger(Services.class);

    private final NodeId self;
    private final Map<Integer, Service<?, ?>> byLane = new ConcurrentHashMap<>();

    Services(NodeId self) {
        this.self = self;
    }

    <Q, R> void add(Endpoint<Q, R> endpoint, Transport.Handler<Q, R> handler) {
        byLane.merge(Message.laneOf(endpoint), new Service<>(endpoint, handler), (earlier, later) -> {
            if (!earlier.endpoint().equals(endpoint)) {
                throw new IllegalArgumentException(endpoint + " has the same number as " + earlier.endpoint());
            }
            return later;
        });
    }

    /** Gives a reply or a failure, and never fails itself. */
    CompletableFuture<Message> answer(NodeId from, Message request) {
        Service<?, ?> service = byLane.get(request.lane());
        CompletableFuture<byte[]> reply = service == null
                ? CompletableFuture.failedFuture(new TransportException(self + " does not serve that request yet"))
                : service.run(from, request);
        return reply.handle((body, error) -> error == null
                ? request.answer(Message.Kind.REPLY, body)
                : request.answer(Message.Kind.FAILURE, Codec.encode(Failure.of(error))));
    }

    private record Service<Q, R>(Endpoint<Q, R> endpoint, Transport.Handler<Q, R> handler) {
        CompletableFuture<byte[]> run(NodeId from, Message request) {
            try {
                return handler.handle(from, request.read(endpoint.request()))
                        .thenApply(reply -> Message.bodyOf(reply, endpoint.reply()));
            } catch (SqlException | TransportException e) {
                return CompletableFuture.failedFuture(e);
            } catch (RuntimeException e) {
                LOG.warn("The handler of {} failed on a request from {}", endpoint.name(), from, e);
                return CompletableFuture.failedFuture(e);
            }
        }
    }
}
