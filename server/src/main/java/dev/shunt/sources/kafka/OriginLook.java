package dev.shunt.sources.kafka;

import dev.shunt.admin.SourceSpec;
import dev.shunt.sources.compare.Binlog;
import dev.shunt.sources.compare.Comparison;
import dev.shunt.sources.compare.OriginTables;
import dev.shunt.sources.compare.OriginTables.Need;
import dev.shunt.sources.compare.Pace;
import dev.shunt.sources.compare.Place;
import dev.shunt.sources.compare.PostgresCatalog;
import dev.shunt.sources.compare.StreamProgress;
import dev.shunt.sources.compare.ZeroDates;
import dev.shunt.sources.connector.ConnectorCheck;
import dev.shunt.sources.sink.Halt;
import dev.shunt.sources.sink.Sink;
import dev.shunt.sources.sink.TableRows;
import dev.shunt.sources.sink.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** What one run of a source does with the login to its origin. It can lack one only until all nodes have been upgraded. */
final class OriginLook implements AutoCloseable {
    /** So the comparison that goes round and round works a tenth of the time. */
    private static final int REST_PER_WORK = 9;

    /** What a position keeps of it. The maps are by topic. See {@link OriginTable#narrowKey}. */
    record Seen(
            Optional<BinlogWatch.Mark> binlog,
            Map<String, PostgresCatalog.Stamps> stamps,
            Map<String, String> narrowKeys,
            Optional<Map<String, Place>> compared) {
        static final Seen NOTHING = new Seen(Optional.empty(), Map.of(), Map.of(), Optional.empty());
    }

    private final Optional<OriginTables.Connector> origin;
    private final Sink sink;
    private final Map<String, String> connector;
    private final List<OriginTable> tables;
    /** By topic. It is shared with the thread of {@link #rounds}. */
    private Map<String, Place> comparedUpTo = new ConcurrentHashMap<>();

    private Optional<String> group = Optional.empty();
    private Optional<BinlogWatch> binlog = Optional.empty();
    private Optional<LostCommits> lostCommits = Optional.empty();
    private Optional<StampWatch> stamps = Optional.empty();
    private Optional<Comparison> rounds = Optional.empty();
    private Optional<Comparison> ofAFill = Optional.empty();

    OriginLook(SourceSpec.Kafka spec, Sink sink, Map<String, String> connector, List<OriginTable> tables) {
        this.sink = sink;
        this.connector = connector;
        this.tables = tables;
        origin = spec.origin().map(login -> KafkaReader.originOf(login, connector));
    }

    /** Checks the origin's settings and catalog, before anything lands. */
    void begin(Seen start, StreamProgress landed) {
        start.compared.ifPresent(comparedUpTo::putAll);
        comparedUpTo.keySet().retainAll(sink.record().spec().tables().values());
        requireLogin();
        origin.ifPresent(known -> {
            landedTables(known).check();
            if (known.login().namesPostgres()) {
                stamps = Optional.of(new StampWatch(new PostgresCatalog(known), tables, start.stamps));
                stamps.orElseThrow().learnFacts();
            } else {
                boolean isReadAgain = tables.stream().anyMatch(OriginTable::isReadAgain);
                var log = new Binlog(known.login());
                binlog = Optional.of(new BinlogWatch(log, connector, tables, start.binlog.filter(_ -> !isReadAgain)));
                lostCommits = Optional.of(new LostCommits(log, binlog.orElseThrow(), start.binlog));
                tables.forEach(table -> table.watchFor(
                        new ZeroDates(log, known, table.target(), table.topic().name())));
                group = log.group();
                requireAtOrigin(landed);
            }
        });
    }

    /** For transactions that have landed, or are about to. */
    void requireAtOrigin(StreamProgress transactions) {
        lostCommits.ifPresent(lost -> lost.requireNoneIn(transactions));
    }

    /** Whether GTIDs of this UUID are those of the origin's Group Replication. */
    boolean isAGroup(String uuid) {
        return group.filter(uuid::equalsIgnoreCase).isPresent();
    }

    Optional<BinlogWatch> binlog() {
        return binlog;
    }

    /** For before transactions land. See {@link StampWatch#look}. */
    void atCatalog() {
        stamps.ifPresent(StampWatch::look);
        stamps.ifPresent(StampWatch::requireKeysInLog);
    }

    Seen seen() {
        var narrowKeys = new TreeMap<String, String>();
        tables.forEach(table -> table.narrowKey()
                .ifPresent(types -> narrowKeys.put(table.topic().name(), types)));
        return new Seen(
                binlog.flatMap(BinlogWatch::mark),
                stamps.map(StampWatch::seen).orElse(Map.of()),
                narrowKeys,
                Optional.of(Map.copyOf(comparedUpTo)));
    }

    /** Compares these tables, as the next commit would leave them, on the reader's thread. It halts the source if one differs. */
    void prove(Map<Target, Doubt> doubts, Pace pace) throws InterruptedException {
        if (origin.isEmpty()) {
            doubts.values().forEach(OriginLook::requireNoReason);
            return;
        }
        var doubted = new ArrayList<OriginTables.Table>();
        doubts.forEach((table, doubt) -> doubted.add(describe(sink.pendingRows(table), doubt)));
        new OriginTables(origin.get(), doubted)
                .prove(pace, doubts.values().stream().anyMatch(Doubt.OfTheStream.class::isInstance));
    }

    /** The same for hidden columns that have been filled, while the stream goes on. False until they have been found equal. */
    boolean hasProvedFill(Target table, Doubt doubt, Supplier<StreamProgress> progress) {
        if (origin.isEmpty()) {
            requireNoReason(doubt);
            return true;
        }
        ofAFill = ofAFill.or(() -> {
            TableRows rows = sink.landedRows(table, true);
            var filled = List.of(
                    doubt instanceof Doubt.OfACopy
                            ? new OriginTables.Table(
                                    rows, topicOf(rows), Optional.empty(), Need.NOTHING, Halt::failingFill)
                            : describe(rows, doubt));
            return Optional.of(new Comparison(sink.name(), new OriginTables(origin.get(), filled), progress, 0));
        });
        Comparison comparison = ofAFill.orElseThrow();
        var _ = comparison.review();
        if (comparison.hasComparedAll()) {
            comparison.close();
            ofAFill = Optional.empty();
        }
        return ofAFill.isEmpty();
    }

    /** For while the source streams. See {@link Comparison#review}. */
    String review(Supplier<StreamProgress> progress) {
        requireLogin();
        rounds = rounds.or(
                () -> origin.map(known -> new Comparison(sink.name(), landedTables(known), progress, REST_PER_WORK)));
        return rounds.map(Comparison::review).orElse("");
    }

    /** See {@link Comparison#disputes}. */
    boolean disputes(long currentAtMillis) {
        return rounds.filter(comparison -> comparison.disputes(currentAtMillis)).isPresent();
    }

    /** What they have seen so far says nothing of tables that are about to be replaced. */
    void abandonComparisons() {
        rounds.ifPresent(Comparison::close);
        ofAFill.ifPresent(Comparison::close);
        rounds = Optional.empty();
        ofAFill = Optional.empty();
        comparedUpTo = new ConcurrentHashMap<>();
    }

    @Override
    public void close() {
        abandonComparisons();
        binlog.ifPresent(BinlogWatch::close);
        stamps.ifPresent(StampWatch::close);
    }

    private void requireLogin() {
        ConnectorCheck.lackOfLogin(sink.record().spec(), Optional.of(connector)).ifPresent(why -> {
            throw Halt.stopped(why + ". The source then goes on from its position");
        });
    }

    private static void requireNoReason(Doubt doubt) {
        if (doubt instanceof Doubt.OfNulls(String why)) {
            throw Halt.stopped(why + "; finish the upgrade, and give the source a login to its origin");
        }
    }

    private OriginTables landedTables(OriginTables.Connector known) {
        return new OriginTables(
                known,
                tables.stream()
                        .map(table -> lastingly(sink.landedRows(table.target(), false), Optional.empty(), Need.NOTHING))
                        .toList(),
                comparedUpTo);
    }

    /** A copy has not landed, and is tried again: a new snapshot or another definition may mend it. */
    private OriginTables.Table describe(TableRows table, Doubt doubt) {
        return switch (doubt) {
            case Doubt.OfACopy _ ->
                new OriginTables.Table(table, topicOf(table), Optional.empty(), Need.NOTHING, Halt::stopped);
            case Doubt.OfNulls(String why) ->
                new OriginTables.Table(table, topicOf(table), Optional.of(why), Need.VALUES, Halt::stopped);
            case Doubt.OfTheStream(String why, boolean isExplained) ->
                lastingly(table, Optional.of(why), isExplained ? Need.NOTHING : Need.VALUES);
        };
    }

    private OriginTables.Table lastingly(TableRows table, Optional<String> doubt, Need need) {
        String topic = topicOf(table);
        return new OriginTables.Table(table, topic, doubt, need, why -> Halt.untilReset(List.of(topic), why));
    }

    private String topicOf(TableRows table) {
        return sink.record().spec().tables().get(table.target().name());
    }
}
