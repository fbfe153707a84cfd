package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Fetches batches as they lie in the log, with their producers and the markers that end transactions, committed or not. Every
 * consumer is sent those, but the public one hides them. So this class uses the client's inner ones.
 */
final class BatchFetcher implements AutoCloseable {
    private static final int PATIENCE_MILLIS = 30_000;
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final int PARTITION_BYTES = 1 << 20;
    private static final int FETCH_BYTES = 8 << 20;
    /** Later ones name a topic by its id, which brokers before 2.8 do not have. */
    private static final short LAST_VERSION_WITH_NAMES = 12;

    private final Metrics metrics = new Metrics();
    private final NetworkClient client;
    private final TopicAdmin admin;

    BatchFetcher(ConsumerConfig config, TopicAdmin admin) {
        this.admin = admin;
        client = ClientUtils.createNetworkClient(
                config,
                config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
                config.getString(ConsumerConfig.CLIENT_ID_CONFIG),
                metrics,
                "batches",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                1,
                PATIENCE_MILLIS,
                null,
                new ManualMetadataUpdater(),
                new DefaultHostResolver(),
                null,
                null);
    }

    /** Gives all batches between these offsets, and perhaps later ones. */
    void fetchAll(
            Map<TopicPartition, Long> from,
            Map<TopicPartition, Long> to,
            BiConsumer<TopicPartition, RecordBatch> action) {
        var next = new HashMap<>(from);
        long movedAt = System.nanoTime();
        while (true) {
            next.entrySet().removeIf(place -> place.getValue() >= to.get(place.getKey()));
            if (next.isEmpty()) {
                return;
            }
            Map<TopicPartition, Long> before = Map.copyOf(next);
            fetch(before, (partition, batch) -> {
                next.merge(partition, batch.nextOffset(), Math::max);
                action.accept(partition, batch);
            });
            if (!next.equals(before)) {
                movedAt = System.nanoTime();
            } else if (Duration.ofNanos(System.nanoTime() - movedAt).toMillis() > PATIENCE_MILLIS) {
                throw Halt.retrying("Kafka sends nothing of " + next.keySet());
            } else {
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    /**
     * Gives some batches of these partitions, each one's in order. One whose leader is changing gives none, and so does a broker
     * at which the user is over its quota.
     */
    void fetch(Map<TopicPartition, Long> from, BiConsumer<TopicPartition, RecordBatch> action) {
        Map<String, TopicDescription> topics = admin.describeAll(
                from.keySet().stream().map(TopicPartition::topic).collect(Collectors.toSet()));
        var byLeader = new HashMap<Node, Map<TopicPartition, FetchRequest.PartitionData>>();
        from.forEach((partition, offset) -> {
            TopicDescription topic = topics.get(partition.topic());
            topic.partitions().stream()
                    .filter(known -> known.partition() == partition.partition())
                    .filter(known -> known.leader() != null && !known.leader().isEmpty())
                    .forEach(known -> byLeader.computeIfAbsent(known.leader(), _ -> new HashMap<>())
                            .put(
                                    partition,
                                    new FetchRequest.PartitionData(
                                            topic.topicId(), offset, -1, PARTITION_BYTES, Optional.empty())));
        });
        Map<Uuid, String> names = topics.values().stream()
                .collect(Collectors.toMap(TopicDescription::topicId, TopicDescription::name, (first, _) -> first));
        byLeader.forEach((leader, wanted) -> {
            ClientResponse reply = ask(leader, wanted);
            var response = (FetchResponse) reply.responseBody();
            response.error().maybeThrow();
            response.responseData(names, reply.requestHeader().apiVersion())
                    .forEach((partition, data) -> batchesOf(partition, from.get(partition), data)
                            .forEach(batch -> action.accept(partition, batch)));
        });
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }

    private ClientResponse ask(Node leader, Map<TopicPartition, FetchRequest.PartitionData> wanted) {
        boolean haveIds = wanted.values().stream().noneMatch(partition -> partition.topicId.equals(Uuid.ZERO_UUID));
        short version = haveIds ? ApiKeys.FETCH.latestVersion(false) : LAST_VERSION_WITH_NAMES;
        try {
            if (!NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, PATIENCE_MILLIS)) {
                throw new IOException("no answer");
            }
            ClientRequest request = client.newClientRequest(
                    leader.idString(),
                    FetchRequest.Builder.forConsumer(version, 0, 1, wanted).setMaxBytes(FETCH_BYTES),
                    Time.SYSTEM.milliseconds(),
                    true);
            return NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM);
        } catch (IOException e) {
            throw Halt.retrying("Kafka: cannot fetch from %s: %s".formatted(leader.host(), e.getMessage()));
        }
    }

    private static Iterable<? extends RecordBatch> batchesOf(
            TopicPartition partition, long offset, FetchResponseData.PartitionData data) {
        Errors error = Errors.forCode(data.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE) {
            throw new OffsetOutOfRangeException(Map.of(partition, offset));
        } else if (error.exception() instanceof RetriableException) {
            return List.of();
        }
        error.maybeThrow();
        return FetchResponse.recordsOrFail(data).batches();
    }
}
