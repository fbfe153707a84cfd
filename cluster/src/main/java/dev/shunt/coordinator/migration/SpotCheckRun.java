package dev.shunt.coordinator.migration;

import dev.shunt.algebra.ViewDefinition;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Standing;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Migration;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.loop.Urgency;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Planner;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.VersionReader;
import dev.shunt.rehearsal.SpotCheck;
import dev.shunt.rehearsal.WrongView;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to compare a migration's unrehearsed views, at one point. All are tried within a number of rows. Those that
 * need more then have their inputs scanned, unless they were compared on a sample. See journal/spot-checks.md.
 *
 * @param sampled some rows of each view that a {@link dev.shunt.rehearsal.SampleCheck} has compared. It is only read by their keys
 * @param afterFailover whether the shards have only just begun to serve again, and so answer slowly
 */
record SpotCheckRun(
        Journal journal,
        RunningMigration running,
        List<String> names,
        Map<String, List<Object[]>> sampled,
        Planner planner,
        VersionReader reader,
        boolean afterFailover,
        long nowMillis) {
    private static final Logger LOG = LoggerFactory.getLogger(SpotCheckRun.class);

    /** For the quick comparisons, whose rows are the bound that is meant to apply. The time is for a join that pairs few of many rows, or a stuck shard. */
    private record Limit(long rows, Duration time) {}

    private static final Limit AFTER_A_BUILD = new Limit(100_000, Duration.ofSeconds(5));
    private static final Limit WITHOUT_A_BUILD = new Limit(10_000, Duration.ofMillis(500));

    /** They mostly wait for the shards. */
    private static final int VIEWS_AT_ONCE = 4;

    /**
     * @param difference the reason to roll back
     * @param partial those over an unfinished first copy, whose few rows prove nothing
     */
    record Result(Optional<String> difference, List<String> undecided, List<String> partial) {}

    /** Whether the epoch has all the new state, beside the version that is live in this journal. */
    static boolean canRead(Publication epoch, Journal journal, RunningMigration running) {
        Migration migration = running.migration();
        return epoch.version() == journal.live().number()
                && (migration.hold()
                        ? epoch.held().contains(migration.id())
                        : !migration.needsFilling() || epoch.filled().contains(migration.id()));
    }

    List<String> unsampled() {
        return names.stream().filter(view -> !sampled.containsKey(view)).toList();
    }

    /** In the order of the names. */
    static List<ViewDefinition> definitionsOf(List<String> names, GraphVersion next, Planner planner) {
        return planner.read(next.sources()).views().stream()
                .filter(view -> names.contains(view.name()))
                .sorted(Comparator.comparingInt(view -> names.indexOf(view.name())))
                .toList();
    }

    /** Blocks. Throws if the point was lost before any difference was found. */
    Result check() {
        long start = System.nanoTime();

        GraphVersion next = journal.versionAfter(running);
        List<ViewDefinition> views = definitionsOf(names, next, planner);
        var outcomes = new ConcurrentHashMap<String, SpotCheck.Outcome>();
        try (Snapshot snapshot = reader.read(next, epoch -> canRead(epoch, journal, running))
                .orElseThrow(() -> new SqlException(SqlState.SERIALIZATION_FAILURE, "the cluster has moved on"))) {
            Optional<Throwable> trouble = compare(views, next, snapshot, outcomes);
            Optional<String> difference = names.stream()
                    .flatMap(view -> outcomes.get(view) instanceof SpotCheck.Outcome.Different(String problem)
                            ? Stream.of(inWords(new WrongView(view, problem)))
                            : Stream.empty())
                    .findFirst();
            if (difference.isEmpty() && trouble.isPresent()) {
                throw new CompletionException(trouble.get());
            }
            List<String> undecided = unsampled().stream()
                    .filter(view -> outcomes.getOrDefault(view, new SpotCheck.Outcome.Undecided())
                            instanceof SpotCheck.Outcome.Undecided)
                    .toList();
            LOG.info(
                    "migration {}: compared {} of {} unrehearsed views on real keys in {} ms; undecided: {}",
                    running.migration().id(),
                    names.size() - undecided.size(),
                    names.size(),
                    Duration.ofNanos(System.nanoTime() - start).toMillis(),
                    undecided);
            return new Result(
                    difference,
                    undecided,
                    names.stream()
                            .filter(view -> snapshot.catalog().relations().containsKey(view)
                                    && Standing.ofSources(view, snapshot) instanceof Standing.Partial)
                            .toList());
        }
    }

    /** Gives what one of the comparisons threw, if any did. */
    private Optional<Throwable> compare(
            List<ViewDefinition> views, GraphVersion next, Snapshot snapshot, Map<String, SpotCheck.Outcome> outcomes) {
        Limit limit = running.migration().needsFilling() ? AFTER_A_BUILD : WITHOUT_A_BUILD;
        Duration time = afterFailover ? AFTER_A_BUILD.time : limit.time;
        var check = new SpotCheck(snapshot, completeStores(next, snapshot), limit.rows);
        long start = System.nanoTime();
        Function<ViewDefinition, SpotCheck.Outcome> quickly = view -> sampled.containsKey(view.name())
                ? check.compareByKeys(view, sampled.get(view.name()))
                : check.compareQuickly(view);
        return compareEach(views, quickly, time, outcomes).or(() -> {
            Duration left = timeForScans(time).minusNanos(System.nanoTime() - start);
            List<ViewDefinition> unsampled = views.stream()
                    .filter(view -> !sampled.containsKey(view.name()))
                    .toList();
            return compareEach(unsampled, check::compare, left, outcomes);
        });
    }

    /** Scanning a view's inputs is a part of building it, so the build's own bound suffices. Half of what is left of a window stays for the swap. */
    private Duration timeForScans(Duration least) {
        Migration migration = running.migration();
        long wanted = migration.needsFilling()
                ? Math.max(least.toMillis(), (long) (1000 * migration.estimate().upperSeconds()))
                : least.toMillis();
        return Duration.ofMillis(migration
                .windowEndsAtMillis()
                .filter(end -> end > nowMillis)
                .map(end -> Math.min(wanted, (end - nowMillis) / 2))
                .orElse(wanted));
    }

    private static Optional<Throwable> compareEach(
            List<ViewDefinition> views,
            Function<ViewDefinition, SpotCheck.Outcome> comparison,
            Duration time,
            Map<String, SpotCheck.Outcome> outcomes) {
        var tasks = new ArrayList<Callable<SpotCheck.Outcome>>();
        views.forEach(view -> tasks.add(() -> outcomes.put(view.name(), comparison.apply(view))));
        try (ExecutorService threads =
                Executors.newFixedThreadPool(VIEWS_AT_ONCE, Urgency.BULK.daemons("spot-check-"))) {
            return threads.invokeAll(tasks, time.toMillis(), TimeUnit.MILLISECONDS).stream()
                    .filter(task -> task.state() == Future.State.FAILED)
                    .map(Future::exceptionNow)
                    .findFirst();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            return Optional.of(interrupted);
        }
    }

    /** A new table's come only with the swap. Those that are set aside, or in the middle of a large load, lack writes. */
    private Set<StoreId> completeStores(GraphVersion next, Snapshot snapshot) {
        Migration migration = running.migration();
        Map<StoreId, Store> inForce = (migration.hold() || migration.needsFilling()
                        ? journal.dataflow()
                        : journal.live().dataflow())
                .storesById();
        var complete = new HashSet<StoreId>();
        next.dataflow().stores().stream()
                .filter(store -> inForce.containsKey(store.id())
                        && new Dataflow(List.of(inForce.get(store.id()))).includes(new Dataflow(List.of(store))))
                .forEach(store -> complete.add(store.id()));
        snapshot.setAside().forEach(group -> group.stores().forEach(complete::remove));
        snapshot.unfinishedLoad().stream()
                .flatMap(load -> load.unreadable().stream())
                .flatMap(name -> next.catalog().relations().get(name).stores())
                .forEach(complete::remove);
        return complete;
    }

    /** The reason to roll back. */
    static String inWords(WrongView wrong) {
        return ("on real rows the new %s differs from its SQL: %s. This is a bug in Shunt; please report it."
                        + " If shunt verify finds a live view wrong, shunt rebuild mends that. Otherwise apply"
                        + " with --full-refresh, or word the view differently")
                .formatted(wrong.view(), wrong.problem());
    }
}
