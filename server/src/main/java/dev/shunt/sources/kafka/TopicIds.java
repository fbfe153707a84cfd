package dev.shunt.sources.kafka;

import dev.shunt.sources.sink.Halt;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Asks the brokers which topic has a name now. Offsets mean nothing in another topic of the same name. */
final class TopicIds implements AutoCloseable {
    private static final int PATIENCE_MILLIS = 5_000;

    private final Admin admin;

    TopicIds(Admin admin) {
        this.admin = admin;
    }

    String of(String topic) {
        try {
            return admin.describeTopics(List.of(topic), new DescribeTopicsOptions().timeoutMs(PATIENCE_MILLIS))
                    .allTopicNames()
                    .get()
                    .get(topic)
                    .topicId()
                    .toString();
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof UnknownTopicOrPartitionException) {
                throw Halt.retrying("Kafka has no topic " + topic);
            }
            throw failure.getCause() instanceof KafkaException cause ? cause : new KafkaException(failure.getCause());
        }
    }

    void require(String topic, String id) {
        if (!of(topic).equals(id)) {
            throw Halt.stopped(("topic %s was deleted and created again, so records may be lost;"
                            + " shunt reset-source reads the new one from its beginning")
                    .formatted(topic));
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
