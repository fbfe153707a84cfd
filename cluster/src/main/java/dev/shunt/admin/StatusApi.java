package dev.shunt.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.estimate.Sizes;
import dev.shunt.security.Role;
import dev.shunt.topology.MembershipState;
import dev.shunt.value.Since;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Says how the cluster is doing. */
public interface StatusApi {
    Procedure<Procedure.Empty, Status> STATUS =
            new Procedure<>("status", Role.READ, Procedure.Empty.class, Status.class);

    /** The node that is asked answers this itself. */
    Procedure<Procedure.Empty, NodeProcess> PROCESS =
            new Procedure<>("process", Role.READ, Procedure.Empty.class, NodeProcess.class);

    /** The one to poll. */
    Procedure<Vitals.Request, Vitals> VITALS = new Procedure<>("vitals", Role.READ, Vitals.Request.class, Vitals.class);

    /** Without a relation it samples every store, so do not poll it often. */
    Procedure<SizesRequest, Sizes> SIZES = new Procedure<>("sizes", Role.READ, SizesRequest.class, Sizes.class);

    Procedure<StoreCosts.Request, StoreCosts> STORES =
            new Procedure<>("stores", Role.READ, StoreCosts.Request.class, StoreCosts.class);

    /**
     * @param windowShare how full the write window is. From 1 on, writers are slowed
     * @param epochsWaitFor one word, such as {@code workers} or {@code memory}
     */
    record Writes(double windowShare, Optional<Slowed> slowed, String epochsWaitFor) {}

    /** {@code reason} is one word for programs, such as {@code long_replay}. */
    record Slowed(String reason, String explanation) {}

    record SizesRequest(Optional<String> relation) {}

    /** {@code lagSeconds} is how long the oldest write that cannot be read yet has waited, under this coordinator.
     * {@code awaiting} says which nodes must return, if some shard has no copy on those that are up.
     * {@code largeTransaction} says how far one has come that is being applied in parts.
     * {@code failing} does not bear on {@code healthy}, which is about nodes, replicas, sources and sinks. */
    record Status(
            int coordinator,
            long term,
            boolean healthy,
            long liveVersion,
            int tables,
            int views,
            long committedPoint,
            long publishedPoint,
            double lagSeconds,
            long generation,
            long checkpoint,
            List<NodeStatus> nodes,
            List<MigrationReport> migrations,
            Optional<CatchingUp> catchingUp,
            List<SourceStatus> sources,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<SinkStatus> sinks,
            List<StaleViews> setAside,
            Optional<String> awaiting,
            Optional<String> largeTransaction,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<FailingViews> failing,
            @Since(6) Optional<Writes> writes,
            @Since(6) Optional<ExpiryApi.Report> expiry) {
        /** Of the running and queued {@code migrations}, the first that is at work, or else the first. */
        @JsonProperty(access = JsonProperty.Access.READ_ONLY)
        public Optional<MigrationReport> migration() {
            return migrations.stream()
                    .filter(report -> report.phase() == Phase.FILLING || report.phase() == Phase.ROLLING_BACK)
                    .findFirst()
                    .or(() -> migrations.stream().findFirst());
        }

        /** The lag of the views that are catching up, which stopped when their migration began. */
        public double stoppedSeconds() {
            List<String> stopped = catchingUp.map(CatchingUp::views).orElse(List.of());
            return migrations.stream()
                    .filter(running -> running.tables().stream().anyMatch(table -> stopped.contains(table.name())))
                    .findFirst()
                    .map(running -> running.elapsedMillis() / 1000.0)
                    .orElse(0.0);
        }

        /** The sources that a table or view depends on, the one that is furthest behind first. */
        public List<SourceStatus> sourcesOf(String name) {
            return sources.stream()
                    .filter(source -> source.feeds().contains(name))
                    .sorted(Comparator.comparingDouble(SourceStatus::lagSeconds).reversed())
                    .toList();
        }

        /** How far a table or view is behind the writes, those to the origins of its sources included. */
        public double lagSecondsOf(String name) {
            boolean stopped =
                    catchingUp.filter(frozen -> frozen.views().contains(name)).isPresent();
            return setAside(name).map(StaleViews::seconds).orElse(stopped ? stoppedSeconds() : lagSeconds)
                    + sourcesOf(name).stream()
                            .mapToDouble(SourceStatus::lagSeconds)
                            .max()
                            .orElse(0);
        }

        /** Whether every read of the view gives an error until somebody mends it, or the row that it fails on. */
        public boolean hasFailed(String view) {
            return setAside(view).filter(StaleViews::failed).isPresent()
                    || failing.stream().anyMatch(group -> group.views.contains(view));
        }

        public Optional<StaleViews> setAside(String view) {
            return setAside.stream().filter(group -> group.views.contains(view)).findFirst();
        }
    }

    /**
     * Views that were set aside together, {@code seconds} ago.
     *
     * @param failed whether they give an error until they are mended; otherwise they are catching up
     * @param point where they stand, if they can be read meanwhile
     * @param behind present if they catch up by themselves, and so wait for no migration
     */
    record StaleViews(
            List<String> views,
            boolean failed,
            String reason,
            Optional<Long> point,
            double seconds,
            @Since(6) Optional<Boolean> behind) {
        public StaleViews(List<String> views, boolean failed, String reason, Optional<Long> point, double seconds) {
            this(views, failed, reason, point, seconds, Optional.empty());
        }
    }

    /** Views whose every read fails because of one row, as one with a 0 does to {@code 100 / n} and to the views below that. */
    record FailingViews(List<String> views, String error, String row) {}

    /** The views that a rebuild has stopped at {@code point}. {@code secondsLeft} is 0 once the estimate has passed. */
    record CatchingUp(List<String> views, long point, double secondsLeft) {}

    /** A node draws its {@code id} at each start and keeps it on no disk, so no copy of the cluster has the same. */
    record NodeProcess(String id) {
        public static NodeProcess of(long incarnation) {
            return new NodeProcess(Long.toHexString(incarnation));
        }
    }

    /**
     * @param slow "processor", "disk" or "network" while the node counts as slow
     * @param processId that of its {@link NodeProcess}, while it is up
     */
    record NodeStatus(
            int node,
            String host,
            String endpoint,
            MembershipState membershipState,
            boolean up,
            boolean voter,
            int shardsLed,
            int replicas,
            int replicasBehind,
            Optional<String> slow,
            Optional<String> processId) {
        /** The earlier name of {@link #membershipState}, which scripts may still read. */
        @JsonProperty(access = JsonProperty.Access.READ_ONLY)
        public MembershipState standing() {
            return membershipState;
        }

        /** The earlier name of {@link #voter}, which scripts may still read. */
        @JsonProperty(access = JsonProperty.Access.READ_ONLY)
        public boolean seat() {
            return voter;
        }
    }
}
