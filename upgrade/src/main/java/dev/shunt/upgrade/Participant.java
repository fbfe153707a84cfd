package dev.shunt.upgrade;

import dev.shunt.database.Database;
import dev.shunt.ledger.Import;
import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.loop.Futures;
import dev.shunt.node.Importer;
import dev.shunt.node.NodeSettings;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Founding;
import dev.shunt.transport.NettyTransport;
import dev.shunt.transport.Transport;
import dev.shunt.transport.TransportException;
import dev.shunt.upgrade.ConvertingFolder.Note;
import dev.shunt.upgrade.agree.Attempt;
import dev.shunt.upgrade.agree.Decision;
import dev.shunt.upgrade.agree.Headcount;
import dev.shunt.upgrade.agree.Provenance;
import dev.shunt.upgrade.agree.Stage;
import dev.shunt.upgrade.agree.Standing;
import dev.shunt.upgrade.released.ReleasedFolder;
import dev.shunt.upgrade.released.ReleasedLog;
import dev.shunt.upgrade.released.UnreadableFolderException;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in a conversion: first it agrees on an attempt with the others, and then it runs as a node of that. */
final class Participant {
    private static final Logger LOG = LoggerFactory.getLogger(Participant.class);
    private static final Duration POLL = Duration.ofMillis(200);

    /** How long nodes that are not needed are waited for. */
    private static final Duration GRACE = Duration.ofSeconds(10);

    private static final long COORDINATOR_PATIENCE_SECONDS = 5;
    private static final int EXIT_STATUS = 1;

    private final NodeSettings settings;
    private final ConvertingFolder folder;
    private final ReleasedFolder old;
    private final Provenance provenance;
    private final Optional<Standing.Log> log;
    private final Optional<String> damageOfLog;
    private final ClusterShape shape;
    private final OldRows rows;
    private final Canvass canvass;
    private volatile Optional<Attempt> joined;
    private Optional<Seed> seed = Optional.empty();
    private String awaited = "";

    Participant(
            NodeSettings settings,
            ConvertingFolder folder,
            ReleasedFolder old,
            Provenance provenance,
            Optional<ReleasedLog> log)
            throws IOException {
        this.settings = settings;
        this.folder = folder;
        this.old = old;
        this.provenance = provenance;
        damageOfLog = log.flatMap(ReleasedLog::damage);
        damageOfLog.ifPresent(damage -> LOG.warn("This node's old log is not used: {}", damage));
        this.log = log.filter(own -> own.damage().isEmpty())
                .map(own -> new Standing.Log(
                        new LogPosition(own.last().term(), own.last().index()),
                        new VoterSet(
                                nodes(own.voters().current()),
                                nodes(own.voters().previous()))));
        shape = Seed.shapeOf(old.shape(), settings);
        joined = folder.note().map(Note::attempt);
        rows = new OldRows(old, folder);
        canvass = new Canvass(settings, shape);
        rows.serveOn(canvass.transport());
    }

    static String refusalOf(NodeSettings settings, IOException refusal) {
        return ("The folder %s is of an earlier release, and cannot be converted, as %s.\n"
                        + "Its old files are as they were. See Upgrades in docs/operations.md.")
                .formatted(settings.folder(), refusal.getMessage());
    }

    /** Until it returns, nothing has been written to the folder but scratch files. */
    Importer.Start agree() throws IOException {
        LOG.info("{} is of an earlier release, and is to be converted.", settings.folder());
        Decision.Start start;
        try (NettyTransport listener = settings.transport(() -> Founding.UNKNOWN)) {
            serveOn(listener);
            listener.start();
            start = awaitAttempt();
        }
        Attempt attempt = start.attempt();
        Standing own = standing();
        boolean beginsLog = !start.isLate() || own.hasJoined(attempt);
        boolean isExpendable = provenance.to(attempt.provenance()) == Provenance.Kinship.SAME && !own.isBeyond(attempt);
        joined = joined.filter(attempt::isSameAs).or(() -> Optional.of(attempt));
        folder.stage(
                new Note(old.owner(), provenance, joined.orElseThrow(), beginsLog, Stage.JOINED, isExpendable),
                own.isBeyond(attempt),
                canvass.shape());
        Note note = folder.note().orElseThrow();
        VoterSet voters = note.attempt().voters();
        LOG.info(
                "Converting the old log up to entry {} of term {}.",
                attempt.from().index(),
                attempt.from().term());
        return new Importer.Start(
                note.attempt().founding(),
                voters.isKnown() ? voters.current() : shape.firstVoters(),
                note.beginsLog(),
                (transport, database) -> begin(note.attempt(), transport, database));
    }

    private Decision.Start awaitAttempt() throws IOException {
        long endOfGrace = System.nanoTime() + GRACE.toNanos();
        while (true) {
            Headcount headcount = canvass.take(standing());
            switch (headcount.decide(System.nanoTime() - endOfGrace < 0)) {
                case Decision.Start start -> {
                    return start;
                }
                case Decision.Refuse(String why) ->
                    throw new Unconvertible(
                            why + damageOfLog.map("; here, "::concat).orElse(""));
                case Decision.Wait(String what) -> await(what);
                case Decision.Propose(Attempt attempt) -> attempt(() -> propose(attempt, headcount));
                case Decision.Join(Attempt attempt) -> {
                    joined = Optional.of(attempt);
                    await("most of the voters " + attempt.voters().all());
                }
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private void propose(Attempt attempt, Headcount headcount) throws IOException {
        new Inventory(canvass.transport(), headcount, headcount.kinOf(provenance), provenance, seed().baseRows())
                .check(seed().begin().shape(), seed().tailBytes());
        joined = Optional.of(attempt);
    }

    private void begin(Attempt attempt, Transport transport, Database database) {
        serveOn(transport);
        rows.writeTo(database, transport);
        transport.serve(
                ConversionCalls.FENCE,
                (_, fence) -> ConversionCalls.on(Thread::startVirtualThread, () -> {
                    folder.fence(fence.isRecognised() && !standing().isBeyond(attempt));
                    return null;
                }));
        Thread.ofPlatform().name("convert").daemon().start(() -> {
            try {
                follow(attempt, transport, database);
            } catch (IOException refusal) {
                LOG.error(refusalOf(settings, refusal));
                Runtime.getRuntime().halt(EXIT_STATUS);
            }
        });
    }

    private void follow(Attempt attempt, Transport transport, Database database) throws IOException {
        Optional<Driver> driver = Optional.empty();
        while (true) {
            Headcount headcount = canvass.take(standing());
            Optional<Map.Entry<NodeId, Import.Progress>> progress = askCoordinator(transport, headcount.nodes());
            if (progress.isPresent() && progress.get().getValue().stage() == Import.Stage.OVER) {
                break;
            }
            if (headcount.isOvertaken(attempt)
                    || (headcount.decide(false) instanceof Decision.Start start
                            && !start.attempt().isSameAs(attempt))) {
                throw new Unconvertible("the other nodes have a longer log. Start this node again to join them");
            }
            Optional<NodeId> driving = headcount.driverOf(attempt);
            if (progress.isEmpty()) {
                await("the new log's coordinator");
            } else if (driving.isEmpty()) {
                await("a node that has all of the old log");
            } else if (driving.get().equals(settings.self())) {
                Driver own = driver.isPresent() ? driver.get() : new Driver(attempt, seed(), transport, database);
                driver = Optional.of(own);
                attempt(() ->
                        own.advance(progress.get().getKey(), progress.get().getValue(), headcount));
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        canvass.close();
        rows.close();
        seed = Optional.empty();
        while (!attempt(() -> ImportedTables.readEach(database)) || !attempt(folder::clear)) {
            LockSupport.parkNanos(POLL.toNanos());
        }
        LOG.info("The conversion is over, and this node's old files are gone. The views are being built.");
    }

    private static Optional<Map.Entry<NodeId, Import.Progress>> askCoordinator(
            Transport transport, Collection<NodeId> nodes) {
        var found = new CompletableFuture<Optional<Map.Entry<NodeId, Import.Progress>>>();
        var _ = CompletableFuture.allOf(nodes.stream()
                        .map(node -> transport
                                .call(node, Import.PROGRESS, null)
                                .thenAccept(progress -> found.complete(Optional.of(Map.entry(node, progress)))))
                        .toArray(CompletableFuture[]::new))
                .whenComplete((_, _) -> found.complete(Optional.empty()));
        return found.completeOnTimeout(Optional.empty(), COORDINATOR_PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    private interface Work {
        void run() throws IOException;
    }

    /** False if it met trouble that may pass, such as a full disk or a node that is down. */
    private boolean attempt(Work work) throws IOException {
        try {
            work.run();
            return true;
        } catch (Unconvertible | UnreadableFolderException refusal) {
            throw refusal;
        } catch (IOException
                | CompletionException
                | SqlException
                | TransportException
                | PieceWriter.NotCommitted trouble) {
            await("another try: " + Futures.cause(trouble).getMessage());
            return false;
        }
    }

    private void await(String what) {
        if (!what.equals(awaited)) {
            LOG.info("The conversion is waiting for {}", what);
            awaited = what;
        }
    }

    private void serveOn(Transport transport) {
        transport.serve(ConversionCalls.STANDING, (_, _) -> CompletableFuture.completedFuture(standing()));
        rows.serveOn(transport);
    }

    private Standing standing() {
        Optional<Attempt> now = joined;
        Stage stage = folder.note()
                .filter(note -> now.filter(note.attempt()::isSameAs).isPresent())
                .map(Note::stage)
                .orElse(Stage.JOINED);
        return new Standing(provenance, log, shape, now, stage);
    }

    private Seed seed() throws IOException {
        if (seed.isEmpty()) {
            seed = Optional.of(Seed.of(old.replay(), settings));
        }
        return seed.get();
    }

    private static SortedSet<NodeId> nodes(Collection<Integer> numbers) {
        return numbers.stream().map(NodeId::new).collect(Collectors.toCollection(TreeSet::new));
    }
}
