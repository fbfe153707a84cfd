package dev.shunt.sinks;

import dev.shunt.admin.SinkStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.ledger.DeclaredSink;
import dev.shunt.sources.sink.Halt;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One sink's thread. Whatever ends a run, the next starts from what the broker has committed. */
final class SinkRunner {
    private static final Logger LOG = LoggerFactory.getLogger(SinkRunner.class);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);
    private static final Duration RETRY_STOPPED_AFTER = Duration.ofSeconds(30);

    private record Standing(State state, String detail) {}

    private final String name;
    private final DeclaredSink sink;
    private final Thread thread;
    private final AtomicLong records = new AtomicLong();
    private volatile Standing standing = new Standing(State.STARTING, "");
    private volatile long caughtUpAtNanos = System.nanoTime();
    private volatile boolean caughtUp;
    private volatile boolean stopped;

    private SinkRunner(String name, DeclaredSink sink, Consumer<SinkRunner> run) {
        this.name = name;
        this.sink = sink;
        thread = Thread.ofPlatform().name("sink-" + name).daemon().unstarted(() -> keepRunning(run));
    }

    static SinkRunner start(String name, DeclaredSink sink, Consumer<SinkRunner> run) {
        var runner = new SinkRunner(name, sink, run);
        runner.thread.start();
        return runner;
    }

    DeclaredSink sink() {
        return sink;
    }

    void stop() {
        stopped = true;
        thread.interrupt();
    }

    boolean isStopped() {
        return stopped;
    }

    SinkStatus status() {
        Standing now = standing;
        return new SinkStatus(
                name,
                sink.spec().view(),
                sink.spec().kafka().topic(),
                now.state,
                now.detail,
                records.get(),
                caughtUp ? 0 : (System.nanoTime() - caughtUpAtNanos) / 1e9);
    }

    void count(long committed) {
        records.addAndGet(committed);
    }

    /** There is no lag during this wait. */
    void whileCaughtUp(Runnable wait) {
        caughtUp = true;
        try {
            wait.run();
        } finally {
            caughtUpAtNanos = System.nanoTime();
            caughtUp = false;
        }
    }

    /** One that has stopped goes on saying why while it tries again. */
    void show(State state, String detail) {
        if (standing.state == State.STOPPED && state == State.COPYING) {
            return;
        }
        if (state != standing.state && !stopped) {
            LOG.info("sink {} is {}: {}", name, state, detail);
        }
        standing = new Standing(state, detail);
    }

    private void keepRunning(Consumer<SinkRunner> run) {
        while (!stopped) {
            try {
                run.accept(this);
            } catch (RuntimeException | LinkageError failure) {
                if (!stopped) {
                    Halt halt = explain(failure);
                    show(halt.state(), halt.getMessage());
                    pause(halt.state() == State.STOPPED ? RETRY_STOPPED_AFTER : RETRY_AFTER);
                }
            }
        }
    }

    private void pause(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException _) {
            LOG.debug("sink {} was stopped in a pause", name);
        }
    }

    private Halt explain(Throwable failure) {
        return switch (failure) {
            case Halt halt -> halt;
            case SqlException error
            when error.state() == SqlState.SNAPSHOT_TOO_OLD ->
                Halt.stopped("it fell behind the time for which %s keeps its changes; run shunt reset-sink %s"
                        .formatted(sink.spec().view(), name));
            case SqlException error
            when error.state() == SqlState.DATATYPE_MISMATCH -> Halt.restarting("its view has other columns");
            case SqlException error
            when error.state() == SqlState.UNDEFINED_TABLE || error.state() == SqlState.WRONG_OBJECT_TYPE ->
                Halt.stopped(error.getMessage());
            case SqlException error -> Halt.retrying(error.getMessage());
            case RecordTooLargeException _, AuthorizationException _, AuthenticationException _ ->
                Halt.stopped("Kafka refuses: " + failure.getMessage());
            case KafkaException trouble ->
                trouble.getCause() instanceof KafkaException cause
                        ? explain(cause)
                        : Halt.retrying("Kafka: " + trouble.getMessage());
            case Throwable bug -> {
                LOG.error("sink {} failed", name, bug);
                yield Halt.stopped("internal error: " + bug);
            }
        };
    }
}
