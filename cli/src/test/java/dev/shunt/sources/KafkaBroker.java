package dev.shunt.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceSpec;
import dev.shunt.testing.Eventually;
import dev.shunt.testing.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka broker in a process of its own, run from the tests' class path. */
public final class KafkaBroker implements AutoCloseable {
    private static final String LOGIN = "org.apache.kafka.common.security.plain.PlainLoginModule";
    private static final String SETTINGS = """
            process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@127.0.0.1:%2$d
            listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d,SASL_PLAINTEXT://127.0.0.1:%4$d
            listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT
            sasl.enabled.mechanisms=PLAIN
            listener.name.sasl_plaintext.plain.sasl.jaas.config=%5$s required user_reader="secret";
            quota.window.num=3
            controller.listener.names=CONTROLLER
            log.dirs=%3$s
            offsets.topic.replication.factor=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            log.cleaner.dedupe.buffer.size=2097152
            producer.id.expiration.check.interval.ms=200
            log.cleaner.backoff.ms=100
            transaction.abort.timed.out.transaction.cleanup.interval.ms=200
            """;

    private final int port = Ports.reserve(3);
    private final Path folder;
    private volatile Process process;

    /** Does not wait for it to serve; its clients do. */
    public KafkaBroker(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        String settings = Files.writeString(
                        folder.resolve("server.properties"),
                        SETTINGS.formatted(port, port + 1, folder.resolve("data"), port + 2, LOGIN))
                .toString();
        Process format = ServerJvm.start(
                folder, "kafka.tools.StorageTool", "format", "-c", settings, "--cluster-id=" + Uuid.randomUuid());
        if (format.onExit().join().exitValue() != 0) {
            throw new IOException(
                    "Kafka's folder was not formatted: " + Files.readString(folder.resolve("log"), UTF_8));
        }
        process = ServerJvm.start(folder, "kafka.Kafka", settings);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** Gives every partition a new leader's epoch. */
    void restart() throws IOException {
        stop();
        start();
    }

    /** As a leader would whose disk lacks the first partition. */
    void restartWithoutRecordsOf(String topic) throws IOException {
        stop();
        Files.move(folder.resolve("data", topic + "-0"), folder.resolve(topic + "-lost"));
        start();
    }

    void signal(String name) {
        ServerJvm.signal(process, name);
    }

    void stop() {
        process.destroy();
        process.onExit().join();
    }

    void start() throws IOException {
        process = ServerJvm.start(
                folder, "kafka.Kafka", folder.resolve("server.properties").toString());
    }

    public String address() {
        return "127.0.0.1:" + port;
    }

    /** Settings for a user who logs in, and may fetch only so many bytes a second. */
    SourceSpec.Kafka userWithQuota(double bytesPerSecond) throws ExecutionException, InterruptedException, IOException {
        try (Admin admin = admin()) {
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                            new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "reader")),
                            List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond)))))
                    .all()
                    .get();
        }
        Path properties = Files.writeString(folder.resolve("reader.properties"), """
                security.protocol=SASL_PLAINTEXT
                sasl.mechanism=PLAIN
                sasl.jaas.config=%s required username="reader" password="secret";
                """.formatted(LOGIN));
        return new SourceSpec.Kafka(
                "127.0.0.1:" + (port + 2),
                SourceSpec.Format.JSON,
                Optional.of(properties.toString()),
                Optional.empty(),
                Optional.empty());
    }

    public void createTopic(String name, int partitions) throws ExecutionException, InterruptedException {
        createTopic(name, partitions, Map.of());
    }

    void createTopic(String name, int partitions, Map<String, String> settings)
            throws ExecutionException, InterruptedException {
        try (Admin admin = admin()) {
            admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1).configs(settings)))
                    .all()
                    .get();
        }
    }

    void configure(String topic, Map<String, String> settings) throws ExecutionException, InterruptedException {
        List<AlterConfigOp> changes = settings.entrySet().stream()
                .map(setting -> new AlterConfigOp(
                        new ConfigEntry(setting.getKey(), setting.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        try (Admin admin = admin()) {
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), changes))
                    .all()
                    .get();
        }
    }

    void growTopic(String name, int partitions) throws ExecutionException, InterruptedException {
        try (Admin admin = admin()) {
            admin.createPartitions(Map.of(name, NewPartitions.increaseTo(partitions)))
                    .all()
                    .get();
        }
    }

    void deleteTopic(String name) throws ExecutionException, InterruptedException {
        try (Admin admin = admin()) {
            admin.deleteTopics(List.of(name)).all().get();
        }
    }

    /** As it would after a day. It is for a topic of one partition. */
    void forgetProducers(String topic) throws ExecutionException, InterruptedException {
        var partition = new TopicPartition(topic, 0);
        try (Admin admin = admin()) {
            expireProducersAfter(admin, Duration.ofMillis(1));
            Eventually.eventually(() -> assertThat(admin.describeProducers(List.of(partition))
                            .partitionResult(partition)
                            .toCompletionStage()
                            .toCompletableFuture()
                            .join()
                            .activeProducers())
                    .isEmpty());
            expireProducersAfter(admin, Duration.ofDays(1));
        }
    }

    private static void expireProducersAfter(Admin admin, Duration time)
            throws ExecutionException, InterruptedException {
        var setting = new ConfigEntry("producer.id.expiration.ms", Long.toString(time.toMillis()));
        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.BROKER, ""),
                        List.of(new AlterConfigOp(setting, AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    /** As retention would. */
    void deleteRecordsBefore(String topic, long offset) throws ExecutionException, InterruptedException {
        try (Admin admin = admin()) {
            admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
                    .all()
                    .get();
        }
    }

    /** The keys of the records that the topic's first partition still has. */
    List<String> keys(String topic) {
        try (var consumer = new KafkaConsumer<>(
                Map.<String, Object>of("bootstrap.servers", address()),
                new StringDeserializer(),
                new StringDeserializer())) {
            var partition = List.of(new TopicPartition(topic, 0));
            consumer.assign(partition);
            consumer.seekToBeginning(partition);
            long end = consumer.endOffsets(partition).get(partition.getFirst());
            var keys = new ArrayList<String>();
            while (consumer.position(partition.getFirst()) < end) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
            }
            return keys;
        }
    }

    public Producer<String, String> producer(Map<String, Object> settings) {
        var all = new HashMap<String, Object>(settings);
        all.put("bootstrap.servers", address());
        // A new topic refuses the first batch until it has a leader, and later ones must not pass that.
        all.put("max.in.flight.requests.per.connection", 1);
        return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private Admin admin() {
        return Admin.create(Map.of("bootstrap.servers", address()));
    }
}
