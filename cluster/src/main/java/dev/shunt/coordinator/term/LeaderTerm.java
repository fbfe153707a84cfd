package dev.shunt.coordinator.term;

import dev.shunt.admin.SinkHost;
import dev.shunt.admin.SourceHost;
import dev.shunt.change.Blocker;
import dev.shunt.codec.Codec;
import dev.shunt.codec.Feature;
import dev.shunt.database.StaleTable;
import dev.shunt.database.UncopiedTable;
import dev.shunt.ledger.ClusterState;
import dev.shunt.ledger.Entry;
import dev.shunt.ledger.Ledger;
import dev.shunt.ledger.QueuedMigration;
import dev.shunt.ledger.Step;
import dev.shunt.ledger.Verdict;
import dev.shunt.load.KeyReader;
import dev.shunt.log.ReplicatedLog;
import dev.shunt.loop.EventLoop;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.Format;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One coordinator's time in office, and the means that all its parts share. */
public final class LeaderTerm {
    public static final Duration TICK = Duration.ofMillis(50);

    private static final Logger LOG = LoggerFactory.getLogger(LeaderTerm.class);

    private final AwaitedCopies awaitedCopies = new AwaitedCopies();
    private final long number;
    private final Surroundings surroundings;
    private final Runnable review;
    private final AgreedClock clock;
    private final EventLoop loop;
    private final Timelines timelines;
    private final CutOver cutOver;
    private boolean ended;
    private boolean reviewDue;
    /** So that one which comes at each tick is logged once. */
    private String lastFailure = "";

    public LeaderTerm(long number, Surroundings surroundings, Runnable review) {
        this.number = number;
        this.surroundings = surroundings;
        this.review = review;
        clock = new AgreedClock(surroundings.loop(), this::shape, ledger().publishedAtMillis());
        loop = new AgreedTimeLoop(surroundings.loop(), clock);
        timelines = new Timelines(loop::wallMillis);
        cutOver = new CutOver(ledger());
    }

    public boolean followsAVouch() {
        return number() >= ReplicatedLog.FIRST_TERM_AFTER_A_VOUCH;
    }

    public long number() {
        return number;
    }

    public KeyReader keyReader() {
        return surroundings.keyReader();
    }

    public EventLoop loop() {
        return loop;
    }

    public AgreedClock clock() {
        return clock;
    }

    public Transport transport() {
        return surroundings.transport();
    }

    public ReplicatedLog log() {
        return surroundings.log();
    }

    public Ledger ledger() {
        return surroundings.ledger();
    }

    public ClusterState state() {
        return ledger().state();
    }

    public ClusterShape shape() {
        return state().shape().orElse(surroundings.shape());
    }

    public Limits limits() {
        return surroundings.limits();
    }

    public SinkHost sinks() {
        return surroundings.sinks();
    }

    /** Of the live version. None until all nodes can tell their readers. */
    public List<UncopiedTable> uncopiedTables() {
        return shape().featureLevel() < 6
                ? List.of()
                : sources().uncopiedTables(state().journal().live().catalog());
    }

    /** As {@link #uncopiedTables}. */
    public List<StaleTable> staleTables() {
        return shape().featureLevel() < 7
                ? List.of()
                : sources().staleTables(state().journal().live().catalog());
    }

    public SourceHost sources() {
        return surroundings.sources();
    }

    public Timelines timelines() {
        return timelines;
    }

    public CutOver cutOver() {
        return cutOver;
    }

    public AwaitedCopies awaitedCopies() {
        return awaitedCopies;
    }

    /** What a queued migration waits for, apart from other migrations. */
    public List<Blocker> dataAwaitedBy(QueuedMigration entry) {
        return Stream.concat(ledger().loads().loadInTheWayOf(entry).stream(), copiesAwaitedBy(entry).stream())
                .toList();
    }

    private List<Blocker> copiesAwaitedBy(QueuedMigration entry) {
        return awaitedCopies.blockersOf(
                entry.id(), sources(), state().journal().live().catalog());
    }

    /** Whether new large loads must let a queued migration have its turn. */
    public boolean hasMigrationWaitingForLoads() {
        return ledger().loads()
                .hasMigrationWaitingForLoads(entry -> !copiesAwaitedBy(entry).isEmpty());
    }

    /** For work that blocks. */
    public <T> CompletableFuture<T> inBackground(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, surroundings.background());
    }

    /** For work that no write or read waits for. Its loops should call {@link dev.shunt.work.Credits#giveWay}. */
    public <T> CompletableFuture<T> asElasticWork(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, surroundings.elastic());
    }

    /** Fails if the outcome is unknown, or with a {@link StepFailedException}. */
    public CompletableFuture<Verdict> append(Step step) {
        Optional<String> tooNew = tooNew(step);
        if (tooNew.isPresent()) {
            return CompletableFuture.failedFuture(new SqlException(SqlState.FEATURE_NOT_SUPPORTED, tooNew.get()));
        }
        return appendAtAnyLevel(step);
    }

    /** For a log that no older release reads any more. */
    public CompletableFuture<Verdict> appendAtAnyLevel(Step step) {
        return append(new Entry(number, step).encode());
    }

    public CompletableFuture<Verdict> append(byte[] entry) {
        return log().append(entry).thenApply(reply -> {
            Verdict verdict = Codec.decode(reply, Verdict.class);
            if (verdict.failure().isPresent()) {
                throw new StepFailedException(verdict.failure().get());
            }
            return verdict;
        });
    }

    /** Why this may not go into the log yet: a node of an older release could not read it. Safe from any thread. */
    public Optional<String> tooNew(Object value) {
        int level = shape().featureLevel();
        return level >= Format.featureLevel()
                ? Optional.empty()
                : Feature.newerThan(level, value)
                        .map(feature -> ("%s needs feature level %d, and the cluster is at %d. Nothing was changed."
                                        + " Start all nodes with the new release, and end any hold with shunt upgrade --finish.")
                                .formatted(feature.name(), feature.level(), level));
    }

    /** Completes once a majority has confirmed, after this call, that no later coordinator exists. */
    public CompletableFuture<Void> confirm() {
        return append(new Step.Confirm()).thenAccept(verdict -> {
            if (!verdict.applied()) {
                throw notCoordinator();
            }
        });
    }

    /** Handles the outcome on the loop, and then has the coordinator look at what to do next. */
    public <T> void await(CompletableFuture<T> future, Consumer<T> onResult, Consumer<Throwable> onFailure) {
        loop().await(future, onResult.andThen(_ -> wake()), onFailure.andThen(_ -> wake()));
    }

    /** For a step whose effect shows in the ledger, so that it is simply decided again if it had none. */
    public void afterwards(CompletableFuture<?> future, Runnable action) {
        await(future, _ -> action.run(), failure -> {
            if (!Faults.mayPass(failure) && !failure.toString().equals(lastFailure)) {
                lastFailure = failure.toString();
                LOG.warn("a step of the coordinator failed, and will be decided again", failure);
            }
            loop().schedule(TICK, action);
        });
    }

    public void wake() {
        if (!reviewDue) {
            reviewDue = true;
            loop().execute(() -> {
                reviewDue = false;
                if (!ended) {
                    review.run();
                }
            });
        }
    }

    public void end() {
        ended = true;
    }

    public boolean hasEnded() {
        return ended;
    }

    public static SqlException notCoordinator() {
        return new SqlException(SqlState.CLUSTER_UNAVAILABLE, "this node is not the coordinator");
    }
}
