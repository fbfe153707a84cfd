package dev.shunt.sources.connector;

import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Register;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.value.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Checks a source's connector before a run, and now and then during it. The log keeps the last verdict, so a source that has passed
 * goes on while Kafka Connect is out of reach, also on another node. Changing the verdict fences the run, as any change of the record does.
 */
public final class ConnectorWatch implements AutoCloseable {
    private static final Duration EVERY = Duration.ofSeconds(5);

    private final Register register;
    private final String source;
    private final SourceSpec spec;
    private final List<TableDefinition> tables;
    private final Thread thread;
    private volatile boolean isIdle;

    private ConnectorWatch(Register register, String source, SourceSpec spec, Catalog catalog) {
        this.register = register;
        this.source = source;
        this.spec = spec;
        tables = spec.tables().keySet().stream()
                .flatMap(name -> catalog.table(name).stream())
                .toList();
        thread = Thread.ofVirtual().name("connector-" + source).unstarted(this::watch);
    }

    /** @throws Halt unless a run may begin from this record */
    public static ConnectorWatch start(Register register, String source, SourceRecord record, Catalog catalog) {
        var watch = new ConnectorWatch(register, source, record.spec(), catalog);
        switch (watch.check()) {
            case ConnectorCheck.Failed failed ->
                throw Halt.stopped(upgradeStepOf(failed, record).orElse(failed.why()));
            case ConnectorCheck.Unknown(String why) -> {
                if (record.connectorSettings().isEmpty()) {
                    throw Halt.retrying(why);
                }
            }
            case ConnectorCheck.Passed passed -> {
                if (!record.withPassedConnector(passed.settings(), Demands.LEVEL)
                        .equals(record)) {
                    watch.note(passed);
                    throw Halt.restarting("its connector has been checked");
                }
            }
        }
        if (record.connectorSettings().isPresent()) {
            watch.thread.start();
        }
        return watch;
    }

    /** Whether Kafka Connect last said that it has failed, or is paused or stopped. */
    public boolean isIdle() {
        return isIdle;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void watch() {
        try {
            while (true) {
                noteWhetherIdle();
                Thread.sleep(EVERY);
                checkAgain();
            }
        } catch (InterruptedException _) {
            // The run has ended.
        }
    }

    private void noteWhetherIdle() {
        isIdle = spec.kafka()
                .flatMap(SourceSpec.Kafka::connector)
                .flatMap(KafkaConnectApi::of)
                .filter(KafkaConnectApi::isIdle)
                .isPresent();
    }

    private void checkAgain() {
        try {
            if (check() instanceof ConnectorCheck.Passed passed) {
                note(passed);
            }
        } catch (SqlException _) {
            // The log was out of reach, and is tried again.
        }
    }

    /** A failure is noted with its time, as only a snapshot from after then can be trusted. */
    private ConnectorCheck check() {
        long askedAt = System.currentTimeMillis();
        ConnectorCheck verdict = ConnectorCheck.of(spec, tables);
        if (verdict instanceof ConnectorCheck.Failed failed) {
            update(record -> upgradeStepOf(failed, record).isPresent()
                    ? record.withConnectorSettings(Optional.empty())
                    : record.withFailedConnector(askedAt));
        }
        return verdict;
    }

    /** A source keeps its position over demands that are newer than that. */
    private static Optional<String> upgradeStepOf(ConnectorCheck.Failed failed, SourceRecord record) {
        return failed.upgradeStep()
                .filter(_ -> record.position().or(record::positionBeforeReset).isPresent()
                        && record.connectorLevel().orElse(Demands.EARLIER_LEVEL) <= Demands.EARLIER_LEVEL);
    }

    private void note(ConnectorCheck.Passed passed) {
        update(record -> record.withPassedConnector(passed.settings(), Demands.LEVEL));
    }

    private void update(UnaryOperator<SourceRecord> change) {
        register.update(source, now -> now.map(record -> record.spec().equals(spec) ? change.apply(record) : record));
    }
}
