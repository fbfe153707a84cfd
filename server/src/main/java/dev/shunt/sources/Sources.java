package dev.shunt.sources;

import dev.shunt.admin.Backup;
import dev.shunt.admin.ClusterTime;
import dev.shunt.admin.ColumnFill;
import dev.shunt.admin.DeclarationEdit;
import dev.shunt.admin.ExpiryApi;
import dev.shunt.admin.ExpiryState;
import dev.shunt.admin.FirstCopy;
import dev.shunt.admin.HeldRows;
import dev.shunt.admin.Json;
import dev.shunt.admin.SourceApi.CheckSources;
import dev.shunt.admin.SourceApi.DeclareSources;
import dev.shunt.admin.SourceApi.SourceChanges;
import dev.shunt.admin.SourceHost;
import dev.shunt.admin.SourceSpec;
import dev.shunt.admin.SourceStatus;
import dev.shunt.admin.StatusApi;
import dev.shunt.algebra.ClockTables;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database;
import dev.shunt.database.Snapshot;
import dev.shunt.database.SourceOffset;
import dev.shunt.database.StaleTable;
import dev.shunt.database.UncopiedTable;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.StoreId;
import dev.shunt.estimate.OriginSpeed;
import dev.shunt.expiry.ExpiryLog;
import dev.shunt.expiry.ExpiryService;
import dev.shunt.planner.GraphVersion;
import dev.shunt.sources.connector.ConnectorCheck;
import dev.shunt.sources.kafka.KafkaReader;
import dev.shunt.sources.kafka.TopicSample;
import dev.shunt.sources.postgres.KeptSlots;
import dev.shunt.sources.postgres.PostgresReader;
import dev.shunt.sources.postgres.RangeSample;
import dev.shunt.sources.sink.Register;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.SourceBuffers;
import dev.shunt.sources.sink.SourceRecord;
import dev.shunt.sources.sink.Target;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Keeps a {@link Runner} going for each source in the log, and the clock, and expiry. Changes which sources there are. */
public final class Sources implements SourceHost {
    private final Database database;
    private final Register register;
    private final Feeders feeders;
    private final Map<String, Runner> runners = new ConcurrentHashMap<>();

    private final Supplier<Catalog> withClock;
    private final RunningChanges changes;
    private final ExpiryService expiry;
    private volatile Optional<Ticker> ticker = Optional.empty();

    /** For a database whose new versions can be read at once. */
    public Sources(
            Database database,
            Supplier<List<SourceOffset>> sourceOffsets,
            Supplier<Catalog> withClock,
            Supplier<List<Catalog.Writable>> widened) {
        this(
                database,
                sourceOffsets,
                withClock,
                new RunningChanges(widened, () -> false, _ -> 1, () -> GraphVersion.EMPTY, Optional::empty));
    }

    /** All but the first are those of this node's ledger. */
    public Sources(
            Database database,
            Supplier<List<SourceOffset>> sourceOffsets,
            Supplier<Catalog> withClock,
            RunningChanges changes) {
        this.changes = changes;
        this.withClock = withClock;
        this.database = database;
        register = new Register(database, sourceOffsets);
        feeders = new Feeders(register, this::isStopped);
        expiry = new ExpiryService(
                database,
                new ExpiryLog(sourceOffsets),
                register.holds(),
                changes.live(),
                table -> new ExpiringTables(
                                register.withRemoved(), changes.live().get().catalog())
                        .objectionTo(table));
    }

    /** For every node, whether it coordinates or not. Interrupting the thread ends it. */
    public Thread standBy() {
        return Standby.start(register, expiry);
    }

    @Override
    public void review() {
        runners.values().removeIf(Runner::hasEnded);
        var names = register.names();
        SourceBuffers.OF_PROCESS.divideAmong(names.size());
        for (String name : names) {
            runners.computeIfAbsent(name, _ -> Runner.start(name, database, register, changes));
        }
    }

    @Override
    public void stop() {
        runners.values().forEach(Runner::stop);
        runners.clear();
        expiry.stop();
        stopTicking();
    }

    @Override
    public synchronized void keepTime(Supplier<Optional<ClusterTime>> time, HeldRows.Finder held) {
        expiry.start(time, held);
        Optional<Catalog.Writable> table =
                Optional.ofNullable(withClock.get().tables().get(ClockTables.TICKS));
        if (!table.equals(ticker.map(Ticker::table))) {
            stopTicking();
            ticker = table.map(ticks -> new Ticker(database, ticks, time, changes.floorOfTime()));
        }
    }

    @Override
    public Optional<ExpiryApi.Report> expiry() {
        return expiry.report();
    }

    @Override
    public ExpiryApi.Report confirmExpiry() {
        return expiry.confirm();
    }

    @Override
    public Optional<String> obstacleToExpiry(Map<String, SourceSpec> sources, Catalog live, Catalog next) {
        return new ExpiringTables(register.withRemoved(), live)
                .obstacleTo(sources, next)
                .or(() -> expiry.obstacleTo(live, next));
    }

    @Override
    public Optional<SourceOffset> carryFrontiersTo(Catalog next) {
        return expiry.carryTo(next);
    }

    private synchronized void stopTicking() {
        ticker.ifPresent(Ticker::close);
        ticker = Optional.empty();
    }

    @Override
    public Optional<Instant> latestTick() {
        return ticker.map(Ticker::latest);
    }

    @Override
    public List<SourceStatus> status(Catalog catalog, Dataflow dataflow, Duration unpublishedFor) {
        review();
        return register.names().stream()
                .flatMap(name -> Optional.ofNullable(runners.get(name))
                        .flatMap(runner -> runner.status(catalog, dataflow, unpublishedFor))
                        .stream())
                .toList();
    }

    @Override
    public List<StatusApi.FailingViews> failingByTime(Catalog live) {
        return ticker.map(clock -> clock.formulas().failing(live)).orElse(List.of());
    }

    @Override
    public Map<String, String> followedTables(Catalog live) {
        return feeders.sourceByTable(live);
    }

    @Override
    public Optional<String> fillerOf(Catalog.Writable widened) {
        return sourceOf(widened)
                .filter(name -> Optional.ofNullable(runners.get(name))
                        .filter(runner -> runner.couldFill(widened))
                        .isPresent());
    }

    @Override
    public OriginSpeed timeOrigin(Catalog.Writable widened) {
        return sourceOf(widened)
                .flatMap(name ->
                        Optional.ofNullable(register.declared().get(name)).map(spec -> timeOrigin(name, spec, widened)))
                .orElse(OriginSpeed.UNKNOWN);
    }

    private OriginSpeed timeOrigin(String name, SourceSpec spec, Catalog.Writable table) {
        String there = spec.tables().get(table.definition().name());
        return spec.postgres()
                .map(server -> RangeSample.of(server, there, new Target(table, spec), Sink.maxRecordBytes(database)))
                .orElseGet(() -> TopicSample.of(spec.kafka().orElseThrow(), name, there));
    }

    @Override
    public ColumnFill fillOf(Catalog.Writable widened) {
        return sourceOf(widened)
                .map(name -> Optional.ofNullable(runners.get(name))
                        .map(runner -> runner.fillOf(widened))
                        .orElse(new ColumnFill.Running("")))
                .orElseGet(() -> new ColumnFill.Failed("no source follows %s any more"
                        .formatted(widened.definition().name())));
    }

    @Override
    public FirstCopy firstCopyOf(String source, StoreId table) {
        return Optional.ofNullable(runners.get(source))
                .map(runner -> runner.firstCopyOf(table))
                .orElseGet(FirstCopy.Running::new);
    }

    @Override
    public List<UncopiedTable> uncopiedTables(Catalog live) {
        return FirstCopies.unfinished(register.records(), live);
    }

    @Override
    public List<StaleTable> staleTables(Catalog live) {
        var found = new ArrayList<StaleTable>();
        register.records()
                .forEach((source, record) -> Optional.ofNullable(runners.get(source))
                        .map(runner -> runner.lapse(record, live))
                        .orElse(Optional.of(Freshness.Lapse.STARTING))
                        .ifPresent(lapse -> record.spec().tables().keySet().stream()
                                .filter(live.tables()::containsKey)
                                .sorted()
                                .forEach(name -> found.add(new StaleTable(
                                        live.tables().get(name).store().id(),
                                        name,
                                        source,
                                        lapse.outlook(),
                                        lapse.trouble())))));
        return found;
    }

    @Override
    public Optional<String> obstacleToCopying(String source, SourceSpec spec, List<Catalog.Writable> tables) {
        return switch (spec.kind()) {
            case POSTGRES -> PostgresReader.findObstacle(spec, tables);
            case KAFKA ->
                KafkaReader.findLackingTopic(
                        spec.kafka().orElseThrow(),
                        source,
                        tables.stream()
                                .map(table ->
                                        spec.tables().get(table.definition().name()))
                                .toList());
        };
    }

    private Optional<String> sourceOf(Catalog.Writable table) {
        return register.declared().entrySet().stream()
                .filter(source -> source.getValue()
                        .tables()
                        .containsKey(table.definition().name()))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    @Override
    public Map<String, SourceSpec> declared() {
        return register.declared();
    }

    @Override
    public List<SourceOffset> prepareSwap(List<DeclarationEdit> edits, Catalog live, Catalog next) {
        var swap = new SourceEdits(live, next);
        UnaryOperator<Optional<SourceRecord>> told = record -> record.map(swap::applyTo);
        var offsets = new TreeMap<String, SourceOffset>();
        edits.stream()
                .filter(edit -> edit.kind() == DeclarationEdit.Kind.SOURCE)
                .forEach(edit -> offsets.put(
                        edit.name(),
                        register.reserve(
                                edit.name(),
                                record -> told.apply(redeclare(edit.name(), record, edit.source(), live)))));
        for (String name : swap.changesTables() ? register.names() : List.<String>of()) {
            Optional<SourceRecord> record = register.read(name).record();
            if (!told.apply(record).equals(record)) {
                offsets.computeIfAbsent(name, _ -> register.reserve(name, told));
            }
        }
        return List.copyOf(offsets.values());
    }

    @Override
    public boolean mustBeToldOf(Catalog live, Catalog next) {
        var swap = new SourceEdits(live, next);
        return register.names().stream()
                .flatMap(name -> register.read(name).record().stream())
                .anyMatch(record -> !swap.applyTo(record).equals(record));
    }

    @Override
    public Optional<String> obstacleToReadingAgain(Map<String, SourceSpec> wanted, Catalog live, Catalog next) {
        var swap = new SourceEdits(live, next);
        return new TreeMap<>(wanted)
                .entrySet().stream()
                        .flatMap(source -> register
                                .read(source.getKey())
                                .record()
                                .flatMap(record -> swap.obstacleFor(
                                        source.getKey(), record, source.getValue(), isStopped(source.getKey())))
                                .stream())
                        .findFirst();
    }

    private boolean isStopped(String source) {
        return Optional.ofNullable(runners.get(source))
                .filter(Runner::isStopped)
                .isPresent();
    }

    @Override
    public SourceChanges check(CheckSources request) {
        SourceChanges changes = request.sources()
                .map(wanted -> declare(new DeclareSources(wanted, true)))
                .orElseGet(() -> new SourceChanges(List.of()));
        Map<String, SourceSpec> live = register.declared();
        var checks = new OriginChecks(withClock.get(), request.definitions());
        request.sources()
                .orElse(live)
                .forEach((name, spec) ->
                        checks.refusalOf(spec, !spec.equals(live.get(name))).ifPresent(why -> refuse(name, why)));
        request.sources()
                .orElse(live)
                .forEach((name, wanted) -> Optional.ofNullable(live.get(name))
                        .filter(declared -> !declared.equals(wanted))
                        .flatMap(declared -> checks.refusalOfNewColumns(declared, wanted))
                        .ifPresent(why -> refuse(name, why)));
        return changes;
    }

    private static void refuse(String source, String why) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "source %s: %s".formatted(source, why));
    }

    @Override
    public SourceChanges declare(DeclareSources request) {
        if (request.sources().containsKey(ExpiryState.NAME)) {
            refuse(ExpiryState.NAME, "that name is reserved");
        }
        var names = new TreeSet<>(register.names());
        names.addAll(request.sources().keySet());
        // One that is refused must leave all the others as they were, and a dry run must refuse it too.
        request.sources()
                .forEach((name, wanted) ->
                        requireSameKind(name, register.read(name).record(), wanted));
        request.sources()
                .keySet()
                .forEach(name -> SharedTables.of(name, request.sources()).ifPresent(why -> {
                    throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, why);
                }));
        // One that an earlier release took stays as it is, and stopped, so that it holds up no other edit.
        Map<String, SourceSpec> declared = register.declared();
        request.sources()
                .forEach((name, wanted) -> ConnectorCheck.undeclared(wanted)
                        .filter(_ -> !wanted.equals(declared.get(name)))
                        .ifPresent(why -> refuse(name, why)));
        var changes = new ArrayList<String>();
        for (String name : names) {
            Optional<SourceSpec> wanted = Optional.ofNullable(request.sources().get(name));
            Optional<SourceSpec> live = Optional.ofNullable(declared.get(name));
            if (wanted.equals(live)) {
                continue;
            }
            changes.add(
                    "%s source %s.".formatted(wanted.isEmpty() ? "Remove" : live.isEmpty() ? "Add" : "Change", name));
            if (!request.dryRun()) {
                register.update(name, record -> redeclare(name, record, wanted, withClock.get()));
            }
        }
        return new SourceChanges(changes);
    }

    @Override
    public SourceChanges reset(String name) {
        SourceRecord before = register.update(
                        name,
                        record -> record.filter(found -> !found.removed()).map(found -> found.reset(withClock.get())))
                .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_OBJECT, "there is no source " + name));
        var changes = new ArrayList<String>();
        changes.add(
                "Source %s %s."
                        .formatted(
                                name,
                                before.removed()
                                        ? "is forgotten"
                                        : "starts from the beginning. Its tables keep their rows until the new ones replace them"));
        before.spec()
                .postgres()
                .flatMap(server -> PostgresReader.release(server, before))
                .ifPresent(changes::add);
        return new SourceChanges(changes);
    }

    @Override
    public Backup.Slots keepSlots(Backup.KeepSlots request) {
        var copies = new TreeMap<String, String>();
        for (String name : register.names()) {
            register.read(name)
                    .record()
                    .filter(record -> record.spec().kind() == SourceSpec.Kind.POSTGRES)
                    .ifPresent(record -> copies.putAll(KeptSlots.keep(name, record, request)));
        }
        return new Backup.Slots(copies);
    }

    @Override
    public SourceChanges restore(Backup.RestoreSources request) {
        var numbers = new HashMap<Integer, Integer>();
        var tables = new HashMap<Integer, Catalog.Writable>();
        try (Snapshot snapshot = database.snapshot(CommitPoint.START)) {
            snapshot.catalog()
                    .tables()
                    .forEach((name, table) -> Optional.ofNullable(
                                    request.tables().get(name))
                            .ifPresent(former -> tables.put(former, table)));
        }
        tables.forEach((former, table) -> numbers.put(former, table.store().id().number()));
        var changes = new ArrayList<String>();
        var sources = new TreeMap<>(request.sources());
        // This comes first, as a source may at once bring rows that are behind a frontier.
        String frontiers = Objects.requireNonNullElse(sources.remove(ExpiryState.NAME), "");
        var records = new TreeMap<String, SourceRecord>();
        sources.forEach((name, text) ->
                records.put(name, Json.read(text, SourceRecord.class).restoredInto(tables)));
        expiry.restore(
                ExpiryState.restoredFrom(frontiers, request.tables()),
                new ExpiringTables(records, this.changes.live().get().catalog())::objectionTo);
        expiry.report().flatMap(ExpiryApi.Report::advice).ifPresent(changes::add);
        records.forEach((name, saved) -> {
            SourceRecord restored = switch (saved.spec().kind()) {
                case POSTGRES -> KeptSlots.restore(name, saved, numbers, request.slots());
                case KAFKA -> KafkaReader.restore(saved, numbers);
            };
            register.update(name, record -> record.or(() -> Optional.of(restored)));
            changes.add("Restored source %s.".formatted(name));
        });
        return new SourceChanges(changes);
    }

    private Optional<SourceRecord> redeclare(
            String name, Optional<SourceRecord> record, Optional<SourceSpec> wanted, Catalog live) {
        if (wanted.isEmpty()) {
            return record.map(SourceRecord::remove);
        }
        requireSameKind(name, record, wanted.get());
        return Optional.of(record.map(found -> found.declare(wanted.get(), live))
                .orElse(SourceRecord.of(wanted.get(), register.version(name))));
    }

    private static void requireSameKind(String name, Optional<SourceRecord> record, SourceSpec wanted) {
        if (record.isPresent() && record.get().spec().kind() != wanted.kind()) {
            throw new SqlException(
                    SqlState.NOT_IN_PREREQUISITE_STATE,
                    "source %s has a position in another kind of system; give the new source another name"
                            .formatted(name));
        }
    }
}
