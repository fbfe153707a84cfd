package dev.shunt.sources;

import dev.shunt.admin.ColumnFill;
import dev.shunt.admin.FirstCopy;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.SourceStatus.State;
import dev.shunt.database.Database;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.planner.Downstream;
import dev.shunt.sources.connector.ConnectorWatch;
import dev.shunt.sources.kafka.KafkaReader;
import dev.shunt.sources.postgres.PostgresReader;
import dev.shunt.sources.sink.FillPace;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.ReaderActivity;
import dev.shunt.sources.sink.Register;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One source's thread. Whatever ends a run, the next one starts from the position in the log. */
final class Runner {
    private static final Logger LOG = LoggerFactory.getLogger(Runner.class);

    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);
    /** What stopped a source may be mended in the other system, which does not tell us. */
    private static final Duration RETRY_STOPPED_AFTER = Duration.ofSeconds(30);

    private static final ReaderActivity STARTING = ReaderActivity.of(State.STARTING, "");
    private static final ReaderActivity REMOVED = ReaderActivity.of(
            State.REMOVED, "it keeps its position, and PostgreSQL its log from there on, until shunt reset-source");

    private final String name;
    private final Database database;
    private final Register register;
    private final RunningChanges changes;
    /** Those under which a run has stopped. It goes on without them. */
    private final Map<Catalog.Writable, ColumnFill> givenUp = new ConcurrentHashMap<>();

    private final Thread thread;
    private volatile ReaderActivity activity = STARTING;
    /** The revision that {@link #activity} is true of. */
    private volatile long revision;

    /** The log is told of it only every few seconds. */
    private final Progress progress;

    private final Freshness freshness = new Freshness(System::currentTimeMillis, System::nanoTime);

    /** That of the last run. */
    private volatile Optional<ConnectorWatch> connector = Optional.empty();

    /** The tables that it had when it last streamed. */
    private volatile List<Catalog.Writable> streamed = List.of();
    /** The tables of the graph when the last run that has ended began. */
    private volatile Collection<Catalog.Writable> tried = List.of();

    private volatile boolean stopped;
    /** Why the last run stopped, if only time has ended the pause after it. */
    private Optional<String> retried = Optional.empty();

    private Runner(String name, Database database, Register register, RunningChanges changes) {

        this.name = name;
        this.database = database;
        this.register = register;
        this.changes = changes;
        progress = new Progress(
                register.read(name).record().map(SourceRecord::currentAtMillis).orElse(0L));
        thread = Thread.ofPlatform().name("source-" + name).daemon().unstarted(this::run);
    }

    static Runner start(String name, Database database, Register register, RunningChanges changes) {
        var runner = new Runner(name, database, register, changes);
        runner.thread.start();
        return runner;
    }

    void stop() {
        stopped = true;
        thread.interrupt();
    }

    boolean isStopped() {
        return activity.state() == State.STOPPED;
    }

    boolean hasEnded() {
        return !thread.isAlive();
    }

    Optional<SourceStatus> status(Catalog catalog, Dataflow dataflow, Duration unpublishedFor) {
        return register.read(name).record().map(record -> {
            ReaderActivity last = activity;
            ReaderActivity now = shown(last, record, catalog);
            boolean isIdle =
                    now == last && connector.filter(ConnectorWatch::isIdle).isPresent();
            long lagMillis = progress.lag(System.currentTimeMillis(), unpublishedFor.toMillis());
            return new SourceStatus(
                    name,
                    record.spec().kind(),
                    now.state(),
                    detail(now, record.spec(), isIdle),
                    record.changes(),
                    record.rejected(),
                    now.lag(),
                    lagMillis / 1000.0,
                    record.spec().tables().keySet().stream().sorted().toList(),
                    record.removed() ? List.of() : feeds(record.spec(), catalog, dataflow));
        });
    }

    Optional<Freshness.Lapse> lapse(SourceRecord record, Catalog catalog) {
        return freshness.lapse(
                record,
                record.revision() != revision,
                shown(activity, record, catalog).state(),
                progress.lag(System.currentTimeMillis(), 0));
    }

    private ReaderActivity shown(ReaderActivity last, SourceRecord record, Catalog catalog) {
        boolean outdated = record.revision() != revision
                || !last.tables().stream()
                        .allMatch(table -> catalog.tables().containsValue(table)
                                || changes.widenedTables().get().contains(table));
        return record.removed() ? REMOVED : outdated ? STARTING : last;
    }

    boolean couldFill(Catalog.Writable widened) {
        return !isStopped()
                && activity.state() != State.COPYING
                && register.read(name)
                        .record()
                        .filter(record -> record.lacksColumnsOf(widened))
                        .isPresent();
    }

    ColumnFill fillOf(Catalog.Writable widened) {
        ReaderActivity now = activity;
        boolean isFilled = now.state() == State.STREAMING
                && now.tables().contains(widened)
                && register.read(name)
                        .record()
                        .filter(record -> record.revision() == revision && !record.lacksColumnsOf(widened))
                        .isPresent();
        String progress =
                "Source %s is %s: %s".formatted(name, now.state().name().toLowerCase(Locale.ROOT), now.detail());
        return givenUp.getOrDefault(widened, isFilled ? new ColumnFill.Over() : new ColumnFill.Running(progress));
    }

    /** The log may have a copy that readers lack, so only a source that cannot stream is judged by its position. */
    FirstCopy firstCopyOf(StoreId table) {
        if (has(streamed, table)) {
            return new FirstCopy.Done();
        }
        Optional<SourceRecord> record =
                register.read(name).record().filter(found -> found.revision() == revision && has(tried, table));
        ReaderActivity now = activity;
        if (record.isEmpty() || (now.state() != State.STOPPED && now.state() != State.RETRYING)) {
            return new FirstCopy.Running();
        }
        if (FirstCopies.isInTheLog(record.get(), table)) {
            return new FirstCopy.Done();
        }
        return now.state() == State.STOPPED
                ? new FirstCopy.Stopped(now.detail())
                : new FirstCopy.Unreachable(now.detail());
    }

    private static boolean has(Collection<Catalog.Writable> tables, StoreId table) {
        return tables.stream().anyMatch(each -> each.store().id().equals(table));
    }

    private List<Catalog.Writable> toFill(SourceSpec spec) {
        List<Catalog.Writable> all = changes.widenedTables().get();
        givenUp.keySet().retainAll(all);
        return all.stream()
                .filter(table -> spec.tables().containsKey(table.definition().name()) && !givenUp.containsKey(table))
                .toList();
    }

    /**
     * A migration must not stop the source. PostgreSQL's is rolled back once the server is known to have its columns, and so is
     * one that {@link Halt#failsFill}. Any other goes
     * ahead, as the cause may be mended only after the swap: by the declaration that comes with it, or by a reset.
     */
    private Halt withoutFills(Halt halt, SourceSpec spec, List<Catalog.Writable> tables) {
        if (halt.state() != State.STOPPED || tables.isEmpty()) {
            return halt;
        }
        String why = "source %s cannot fill its new columns: %s".formatted(name, halt.getMessage());
        LOG.warn(why);
        boolean fails = halt.failsFill()
                || (spec.kind() == SourceSpec.Kind.POSTGRES && activity.tables().containsAll(tables));
        tables.forEach(table -> givenUp.put(table, fails ? new ColumnFill.Failed(why) : new ColumnFill.Over()));
        return Halt.restarting(why);
    }

    private static String detail(ReaderActivity activity, SourceSpec spec, boolean isConnectorIdle) {
        if (isConnectorIdle) {
            return activity.detail() + " (its connector is not running)";
        }
        return spec.kafka().flatMap(SourceSpec.Kafka::follows).isPresent()
                ? (activity.detail() + " (follows only its topics)").strip()
                : activity.detail();
    }

    private static List<String> feeds(SourceSpec spec, Catalog catalog, Dataflow dataflow) {
        List<StoreId> tables = spec.tables().keySet().stream()
                .flatMap(table -> Stream.ofNullable(catalog.tables().get(table)))
                .map(table -> table.store().id())
                .toList();
        return Downstream.views(Downstream.of(tables, List.of(dataflow)), catalog);
    }

    private void run() {
        while (!stopped) {
            Register.Entry entry = register.read(name);
            if (entry.record().isEmpty()) {
                return;
            } else if (entry.record().get().removed()) {
                await(RETRY_STOPPED_AFTER, () -> register.version(name) != entry.version());
            } else if (changes.isSwapping().getAsBoolean()) {
                // Its declaration may have come with tables that cannot be read yet.
                await(RETRY_AFTER, () -> !changes.isSwapping().getAsBoolean());
            } else if (FirstCopies.wouldForgetCopies(entry.record().get())) {
                noteCopies();
                await(RETRY_AFTER, () -> register.version(name) != entry.version());
            } else {
                runOnce(entry);
            }
        }
    }

    private void runOnce(Register.Entry entry) {
        SourceRecord record = entry.record().orElseThrow();
        // The tables of other sources can fill up in sight meanwhile.
        var status = new RunStatus(retried.filter(_ -> record.revision() == revision
                && record.spec().kafka().flatMap(SourceSpec.Kafka::connector).isPresent()));
        retried = Optional.empty();
        freshness.runBegins(record.revision() != revision);
        if (record.revision() != revision) {
            show(STARTING);
            revision = record.revision();
        }
        progress.advance(System.currentTimeMillis(), record.currentAtMillis());
        // An earlier release let such sources be declared.
        Optional<String> shared = SharedTables.of(name, register.declared());
        if (shared.isPresent()) {
            show(ReaderActivity.of(State.STOPPED, shared.get()));
            // The other source's declaration may be about to change, which would not end a longer pause.
            await(RETRY_AFTER, () -> register.version(name) != entry.version());
            return;
        }
        Catalog catalog = database.recentCatalog();
        List<Catalog.Writable> filled = toFill(record.spec());
        Consumer<Halt> pause = halt -> pauseAfter(withoutFills(halt, record.spec(), filled), catalog);
        try (var watch = ConnectorWatch.start(register, name, record, catalog);
                var sink = new Sink(
                        database, register, entry, () -> toFill(record.spec()), report -> show(status.of(report)))) {
            connector = Optional.of(watch);
            sink.claim();
            sink.savingLosses(() -> read(record, sink));
        } catch (Halt halt) {
            pause.accept(halt);
        } catch (SqlException clusterTrouble) {
            String why = clusterTrouble.getMessage();
            pause.accept(clusterTrouble.state() == SqlState.LIMIT_EXCEEDED ? Halt.stopped(why) : Halt.retrying(why));
        } catch (RuntimeException | LinkageError bug) {
            // Left uncaught it would end this node, and then each coordinator that took over.
            LOG.error("source {} failed", name, bug);
            pause.accept(Halt.stopped("internal error: " + bug));
        }
    }

    private void read(SourceRecord record, Sink sink) {
        var pace = new FillPace(changes.shareByTable());
        record.spec().postgres().ifPresent(server -> PostgresReader.run(server, sink, pace));
        record.spec().kafka().ifPresent(brokers -> KafkaReader.run(brokers, sink, pace));
    }

    private void pauseAfter(Halt halt, Catalog catalog) {
        show(ReaderActivity.of(halt.state(), halt.getMessage()));
        tried = catalog.tables().values();
        List<Catalog.Writable> widened = changes.widenedTables().get();
        Duration pause = halt.state() == State.STOPPED
                ? RETRY_STOPPED_AFTER
                : halt.state() == State.RETRYING ? RETRY_AFTER : POLL;
        BooleanSupplier hasChanged = () -> register.read(name)
                        .record()
                        .filter(record -> record.revision() == revision)
                        .isEmpty()
                || !changes.widenedTables().get().equals(widened)
                || !database.recentCatalog().tables().equals(catalog.tables());
        if (halt.state() != State.STARTING) {
            noteCopies();
        }
        await(pause, hasChanged);
        retried = Optional.ofNullable(halt.getMessage())
                .filter(_ -> halt.state() == State.STOPPED && !hasChanged.getAsBoolean());
    }

    private void noteCopies() {
        try {
            if (!stopped) {
                FirstCopies.note(name, register, database);
            }
        } catch (SqlException clusterTrouble) {
            LOG.debug("source {} will note its copies later", name, clusterTrouble);
        }
    }

    private void show(ReaderActivity next) {
        if (next.state() != activity.state() && !stopped) {
            LOG.info("source {} is {}: {}", name, next.state(), next.detail());
        }
        activity = next;
        if (next.state() == State.STREAMING) {
            streamed = next.tables();
        }
        progress.advance(System.currentTimeMillis(), next.currentAtMillis());
        freshness.note(next);
    }

    private void await(Duration atMost, BooleanSupplier hasChanged) {
        long start = System.nanoTime();
        while (!stopped && !hasChanged.getAsBoolean() && System.nanoTime() - start < atMost.toNanos()) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
