package dev.shunt.gateway;

import dev.shunt.admin.InspectionApi;
import dev.shunt.admin.Json;
import dev.shunt.admin.Requests;
import dev.shunt.algebra.ClockTables;
import dev.shunt.algebra.SourceFile;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.database.Standing;
import dev.shunt.dataflow.Catalog;
import dev.shunt.inspect.Inspection;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Request;
import dev.shunt.inspect.Inspection.RowCounts;
import dev.shunt.inspect.Inspection.Verdict;
import dev.shunt.inspect.Verifier;
import dev.shunt.inspect.VersionDiff;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.query.QueryRunner;
import dev.shunt.query.spill.SpillSpace;
import dev.shunt.sql.GraphReader;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers the commands of {@link Inspection} on this node. Each takes a point of its own, so that none is pinned for long. */
final class Inspector {

    private static final int MAX_ATTEMPTS = 3;
    private static final int MAX_EXAMPLES = 10_000;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(100);

    private final Supplier<ClusterSnapshot> snapshots;
    private final CoordinatorLink coordinator;
    private final QueryRunner runner;
    private final GraphReader reader = new GraphReader();

    Inspector(Supplier<ClusterSnapshot> snapshots, CoordinatorLink coordinator, SpillSpace space) {
        this.snapshots = snapshots;
        this.coordinator = coordinator;
        runner = QueryRunner.spillingTo(space);
    }

    String run(String command, String json) {
        if (command.equals(InspectionApi.SUBJECTS.name())) {
            return Json.write(subjects());
        }
        Request request = Requests.read(json, Request.class);
        if (request.name() == null
                || !(request.share() > 0 && request.share() <= 1)
                || request.examples() > MAX_EXAMPLES) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "it takes a name, a share above 0 and up to 1, and at most " + MAX_EXAMPLES + " examples");
        }
        return Json.write(persist(request, command.equals(InspectionApi.VERIFY.name()) ? this::verify : this::diff));
    }

    private Inspection.Subjects subjects() {
        try (ClusterSnapshot snapshot = snapshots.get()) {
            Catalog catalog = snapshot.catalog();
            List<String> views = catalog.relations().keySet().stream()
                    .filter(name -> !ClockTables.has(name))
                    .filter(name -> !catalog.tables().containsKey(name) && !name.startsWith(Catalog.held("")))
                    .toList();
            List<Long> held = snapshot.held();
            return new Inspection.Subjects(views, held, held.isEmpty() ? List.of() : VersionDiff.changed(catalog));
        }
    }

    /** One view that cannot be compared must not hide what the others show, so that is a finding too. */
    private Finding persist(Request request, BiFunction<ClusterSnapshot, Request, Finding> comparison) {
        for (int attempt = 1; ; attempt++) {
            try (ClusterSnapshot snapshot = afterBriefTrouble(request.name())) {
                return comparison.apply(snapshot, request);
            } catch (SqlException failure) {
                if (failure.state() == SqlState.QUERY_CANCELED || failure.state() == SqlState.CLUSTER_UNAVAILABLE) {
                    throw failure;
                }
                if (failure.state() != SqlState.SERIALIZATION_FAILURE || attempt == MAX_ATTEMPTS) {
                    return new Finding(request.name(), Verdict.UNDECIDED, 0, RowCounts.NONE, failure.getMessage());
                }
            }
        }
    }

    /** Waits for a source that has only just started or lost its origin. Views that are catching up may be many, and are not waited for. */
    private ClusterSnapshot afterBriefTrouble(String subject) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            ClusterSnapshot snapshot = snapshots.get();
            boolean waits = Stream.of(subject, Catalog.held(subject))
                    .filter(snapshot.catalog().relations()::containsKey)
                    .flatMap(name -> Standing.ofSources(name, snapshot).objection(name).stream())
                    .anyMatch(Standing.Objection::mayPass);
            if (!waits || System.nanoTime() - deadline >= 0) {
                return snapshot;
            }
            snapshot.close();
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private Finding verify(ClusterSnapshot snapshot, Request request) {
        List<SourceFile> sources =
                coordinator.ask(ToCoordinator.SOURCES, snapshot.layout()).files();
        ViewDefinition view = reader.read(sources).views().stream()
                .filter(each -> each.name().equals(request.name()))
                .findFirst()
                .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_TABLE, "there is no such view"));
        return new Verifier(runner, snapshot).verify(view, request);
    }

    private Finding diff(ClusterSnapshot snapshot, Request request) {
        if (snapshot.held().isEmpty()) {
            throw new SqlException(SqlState.NOT_IN_PREREQUISITE_STATE, "no version is held");
        }
        return new VersionDiff(runner, snapshot).compare(request);
    }
}
