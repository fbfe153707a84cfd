package dev.shunt.sources;

import dev.shunt.expiry.ExpiryService;
import dev.shunt.sources.kafka.KafkaReader;
import dev.shunt.sources.sink.Register;
import dev.shunt.sources.sink.SourceRecord;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Readies a node to take Kafka's sources over. Their client loads thousands of classes as it first connects. In a failover the
 * node is at its busiest, and that took seconds, in which the client's own requests timed out.
 */
final class Standby {
    private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

    private static final Duration POLL = Duration.ofMillis(250);

    private final Register register;
    private final Set<String> seen = new HashSet<>();

    private Standby(Register register) {
        this.register = register;
    }

    /** Interrupting the thread ends it. */
    static Thread start(Register register, ExpiryService expiry) {
        return Thread.ofPlatform().name("standby").daemon().start(() -> new Standby(register).run(expiry));
    }

    private void run(ExpiryService expiry) {
        while (!Thread.currentThread().isInterrupted()) {
            expiry.watch();
            register.names().stream().filter(seen::add).forEach(this::warmUp);
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private void warmUp(String name) {
        try {
            register.read(name)
                    .record()
                    .filter(record -> !record.removed())
                    .map(SourceRecord::spec)
                    .ifPresent(spec -> spec.kafka()
                            .ifPresent(brokers -> KafkaReader.warmUp(
                                    brokers, name, spec.tables().values())));
        } catch (RuntimeException | LinkageError trouble) {
            // Whoever runs the source will report it.
            LOG.debug("source {} could not be tried", name, trouble);
        }
    }
}
