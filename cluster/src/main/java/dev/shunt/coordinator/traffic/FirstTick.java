package dev.shunt.coordinator.traffic;

import dev.shunt.algebra.ClockTables;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.coordinator.term.LeaderTerm;
import dev.shunt.database.CommitPoint;
import dev.shunt.database.Database.Outcome;
import dev.shunt.dataflow.Catalog;
import dev.shunt.ledger.Journal;
import dev.shunt.ledger.MigrationHistory;
import dev.shunt.ledger.RunningMigration;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.WritePart;
import dev.shunt.protocol.WriteResult;
import dev.shunt.topology.Format;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * At the first feature level, ledgers take no ticks for a clock that is not live. So the views of a migration that brings the
 * first one have the time of its plan, however long ago that was, until an epoch holds a tick.
 */
public final class FirstTick {
    /** If epochs were published for this long after a swap, they hold a tick. */
    private static final Duration SURELY_TICKED = Duration.ofSeconds(10);

    private record Awaited(long migration, long fingerprint, List<String> views) {}

    private final LeaderTerm term;
    private Optional<Awaited> awaited = Optional.empty();
    private Optional<CommitPoint> tickedAt = Optional.empty();
    private long lastVersionWithoutClock;

    public FirstTick(LeaderTerm term) {
        this.term = term;
        Journal journal = term.state().journal();
        if (journal.live().hasClock() && term.shape().featureLevel() == Format.FIRST_FEATURE_LEVEL) {
            awaited = justSwapped(journal)
                    .filter(report -> report.tables().stream()
                                    .anyMatch(table -> table.name().equals(ClockTables.TICKS))
                            && Plan.outlastsItsTime(report.tables(), report.hold()))
                    .findAny()
                    .map(report -> awaitedFor(report.id(), journal.live()));
        }
    }

    /** The last coordinator may have been lost before it could tick for these. */
    private Stream<MigrationReport> justSwapped(Journal journal) {
        long since = term.ledger().publishedAtMillis() - SURELY_TICKED.toMillis();
        return Stream.concat(
                journal.swapping().map(current -> current.report(since)).stream(),
                journal.history().entries().stream()
                        .filter(ended -> ended.report().phase() == Phase.DONE && ended.atMillis() >= since)
                        .map(MigrationHistory.Ended::report));
    }

    public void review() {
        Journal journal = term.state().journal();
        if (journal.live().hasClock()) {
            return;
        }
        lastVersionWithoutClock = journal.live().number();
        Optional<RunningMigration> bringing = journal.inTransition().stream()
                .filter(current -> current.plan().next().hasClock())
                .findFirst();
        if (!bringing.map(current -> current.migration().id()).equals(awaited.map(Awaited::migration))) {
            tickedAt = Optional.empty();
            awaited = bringing.filter(current -> term.shape().featureLevel() == Format.FIRST_FEATURE_LEVEL
                            && Plan.outlastsItsTime(
                                    current.plan().tables(), current.migration().hold()))
                    .map(current ->
                            awaitedFor(current.migration().id(), current.plan().next()));
        }
    }

    /** Every write passes here, and gives the same result. */
    public CompletableFuture<WriteResult> watch(WritePart part, CompletableFuture<WriteResult> result) {
        Optional<Awaited> ticked = awaited.filter(clock -> tickedAt.isEmpty()
                && part.commitIf().stream()
                        .flatMapToLong(conditions -> Arrays.stream(conditions.tables()))
                        .anyMatch(table -> table == clock.fingerprint));
        if (ticked.isPresent()) {
            term.await(
                    result,
                    written -> {
                        if (written instanceof WriteResult.Decided(Outcome.Committed committed)
                                && awaited.equals(ticked)) {
                            tickedAt = tickedAt.or(() -> Optional.of(committed.point()));
                        }
                    },
                    _ -> {});
        }
        return result;
    }

    /** The names that would be read in this epoch at the time of the plan. */
    List<String> awaitedBy(Publication publication) {
        var names = new ArrayList<String>();
        awaited.filter(_ -> tickedAt.filter(publication.point()::covers).isEmpty())
                .ifPresent(clock -> {
                    boolean isLive = publication.version() > lastVersionWithoutClock;
                    if (isLive) {
                        names.addAll(clock.views);
                    }
                    if (isLive
                            ? !publication.held().isEmpty()
                            : publication.held().contains(clock.migration)) {
                        clock.views.forEach(view -> names.add(Catalog.held(view)));
                    }
                });
        return names;
    }

    private static Awaited awaitedFor(long migration, GraphVersion next) {
        return new Awaited(
                migration,
                WritePart.fingerprint(next.catalog().tables().get(ClockTables.TICKS)),
                next.withReaders(List.of(ClockTables.LATEST)).stream()
                        .filter(view -> !ClockTables.has(view))
                        .sorted()
                        .toList());
    }
}
