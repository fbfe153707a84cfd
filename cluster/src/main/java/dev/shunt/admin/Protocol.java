package dev.shunt.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Estimate;
import dev.shunt.change.Impact;
import dev.shunt.change.Lineage;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.estimate.Sizes;
import dev.shunt.inspect.Inspection;
import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.scram.ScramVerifier;
import dev.shunt.topology.MembershipState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Each command's request and reply. Every command may be repeated, on any node. Each says which role it
 * {@link Needs}. In any request of a user who gave a password, {@code author} is that user's name, whatever was sent.
 */
public interface Protocol {
    /** Takes a {@link PlanRequest} and gives a {@link PlanReply}. */
    @Needs(Role.MIGRATE)
    String PLAN = "plan";
    /** Takes a {@link PlanRequest} and gives an {@link Explanation}: the same plan, and what is needed only to show it. */
    @Needs(Role.MIGRATE)
    String EXPLAIN = "explain";
    /** Takes {@code {}} and gives the live graph's {@link Lineage}. */
    @Needs(Role.READ)
    String LINEAGE = "lineage";
    /** Takes {@code {}} and gives the live graph's {@link Sources}. */
    @Needs(Role.READ)
    String EXPORT = "export";
    /** Takes an {@link ApplyRequest} and gives an {@link ApplyReply} as soon as the migration is in the journal. */
    @Needs(Role.MIGRATE)
    String APPLY = "apply";
    /** Takes a {@link Watch} and gives a {@link MigrationReport} when it has ended, or after about half a second. */
    @Needs(Role.READ)
    String WATCH = "watch";
    /** Takes {@code {}} and gives a {@link Status}. */
    @Needs(Role.READ)
    String STATUS = "status";

    /** Takes a {@link Vitals.Request} and gives {@link Vitals}. It is the one to poll. */
    @Needs(Role.READ)
    String VITALS = "vitals";

    /** Takes a {@link Watch} and gives that migration's {@link Milestone.Steps}. */
    @Needs(Role.READ)
    String JOURNAL = "journal";

    /** Takes {@code {}} and gives the {@link Prospect}. */
    @Needs(Role.READ)
    String PROSPECT = "prospect";

    /** Takes {@code {}} and gives the live graph's {@link Sizes}. It samples every store, so do not poll it often. */
    @Needs(Role.READ)
    String SIZES = "sizes";

    /** Takes {@code {}} and gives the {@link Inspection.Subjects}. */
    @Needs(Role.READ)
    String SUBJECTS = "subjects";

    /** Takes an {@link Inspection.Request}, and gives a finding of a view's rows against those that its inputs give. */
    @Needs(Role.READ)
    String VERIFY = "verify";

    /** Takes an {@link Inspection.Request}, and gives a finding of the held version's rows against the live one's. */
    @Needs(Role.READ)
    String DIFF = "diff";
    /** Takes {@code {}} and gives a {@link History}. */
    @Needs(Role.READ)
    String HISTORY = "history";

    /** Gives a {@link Watch} with the number of the newest migration, or 0. */
    @Needs(Role.READ)
    String LATEST = "latest";

    /** Takes a {@link Cancel}, rolls that migration back unless it has ended, and gives its {@link MigrationReport}. */
    @Needs(Role.MIGRATE)
    String CANCEL = "cancel";

    /**
     * Takes a {@link Watch}, swaps that migration in if it is held, and gives an {@link ApplyReply}. While the report
     * in that is FILLING or HELD, nothing was done yet.
     */
    @Needs(Role.MIGRATE)
    String PROMOTE = "promote";
    /** Takes {@code {}} and gives the {@link Sources} that revert is to apply. */
    @Needs(Role.MIGRATE)
    String PRIOR = "prior";

    /** Takes a {@link NewNode} and gives an {@link AddReply}. */
    @Needs(Role.ADMIN)
    String ADD_NODE = "add_node";

    /** Takes a {@link Drain}, starts it unless it has begun, and gives a {@link DrainReply} at once. */
    @Needs(Role.ADMIN)
    String DRAIN = "drain";

    /** As {@link #DECLARE_SOURCES}, but always a dry run. */
    @Needs(Role.MIGRATE)
    String PLAN_SOURCES = "plan_sources";

    /** Takes a {@link DeclareSources} and gives {@link SourceChanges}. It can have a node send any secret anywhere. */
    @Needs(Role.ADMIN)
    String DECLARE_SOURCES = "declare_sources";

    /** Takes a {@link ResetSource}, makes that source forget its position, and gives {@link SourceChanges}. */
    @Needs(Role.ADMIN)
    String RESET_SOURCE = "reset_source";

    /** Takes a {@link Backup.Begin}, pins a point that covers all acknowledged writes, and gives {@link Backup.Begun}. */
    @Needs(Role.ADMIN)
    String BEGIN_BACKUP = "begin_backup";

    /** Takes a {@link Backup.KeepSlots} and gives {@link Backup.Slots}. */
    @Needs(Role.ADMIN)
    String KEEP_SLOTS = "keep_slots";

    /** Takes a {@link Backup.RestoreSources} and gives {@link SourceChanges}. */
    @Needs(Role.ADMIN)
    String RESTORE_SOURCES = "restore_sources";

    /** Takes {@code {}} and gives a {@link UserList}. */
    @Needs(Role.ADMIN)
    String USERS = "users";

    /** Takes a {@link ChangeUser} and gives a {@link Changed}. */
    @Needs(Role.ADMIN)
    String CHANGE_USER = "change_user";

    /** Takes an {@link OwnPassword} and gives a {@link Changed}. */
    @Needs(Role.READ)
    String CHANGE_OWN_PASSWORD = "change_own_password";

    /** The commands that the node which receives them carries out by reading rows. */
    Set<String> INSPECTIONS = Set.of(SUBJECTS, VERIFY, DIFF);

    record PlanRequest(List<SourceFile> sources, PlanOptions options) {}

    /** Holds a problem or a plan. {@code untouched} counts the live tables and views that the plan does not list. */
    record PlanReply(
            Optional<Problem> problem,
            long liveVersion,
            List<TableChange> tables,
            int untouched,
            double estimatedSeconds,
            Optional<Estimate> estimate) {
        public static PlanReply of(Problem problem, long liveVersion) {
            return new PlanReply(Optional.of(problem), liveVersion, List.of(), 0, 0, Optional.empty());
        }
    }

    /** Holds only the plan if that has a problem. {@code expectation} lets a later request start exactly this plan. */
    record Explanation(@JsonUnwrapped PlanReply plan, Optional<Impact> impact, Optional<Expectation> expectation) {
        public static Explanation withoutPlan(PlanReply refusal) {
            return new Explanation(refusal, Optional.empty(), Optional.empty());
        }
    }

    /**
     * @param token chosen by the caller, so that a repeated request finds the migration that it started
     * @param expected the plan that the user saw, if any
     * @param after the migration that this one is to follow, as an earlier reply named it. Without it, a copy of the
     *     request that was held up on the way could undo whatever has been applied since.
     */
    record ApplyRequest(
            PlanRequest plan,
            String token,
            String author,
            Optional<Expectation> expected,
            boolean revert,
            Optional<Long> after) {
        public static ApplyRequest of(PlanRequest plan, String token, String author) {
            return new ApplyRequest(plan, token, author, Optional.empty(), false, Optional.empty());
        }

        public ApplyRequest following(long migration) {
            return new ApplyRequest(plan, token, author, expected, revert, Optional.of(migration));
        }
    }

    /**
     * Holds a problem, or the migration that was started or attached to, or the one that the request must be sent again
     * to follow, or none of them if there is nothing to do.
     */
    record ApplyReply(Optional<Problem> problem, Optional<MigrationReport> migration, Optional<Long> mustFollow) {
        public static final ApplyReply NOTHING_TO_DO =
                new ApplyReply(Optional.empty(), Optional.empty(), Optional.empty());

        public static ApplyReply of(MigrationReport migration) {
            return new ApplyReply(Optional.empty(), Optional.of(migration), Optional.empty());
        }

        public static ApplyReply askAgainAfter(long migration) {
            return new ApplyReply(Optional.empty(), Optional.empty(), Optional.of(migration));
        }

        public static ApplyReply refused(Problem problem) {
            return new ApplyReply(Optional.of(problem), Optional.empty(), Optional.empty());
        }
    }

    record Problem(Kind kind, String message) {
        public enum Kind {
            BAD_INPUT,
            REFUSED
        }
    }

    record Watch(long migration) {}

    /** The live graph, and what a migration that has yet to swap would make of it. */
    record Prospect(Lineage live, Optional<Lineage> next, Optional<Impact> impact) {}

    record Cancel(long migration, Optional<String> author) {}

    /** {@code lagSeconds} is how long the oldest write that cannot be read yet has waited, under this coordinator. */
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
            Optional<MigrationReport> migration,
            Optional<CatchingUp> catchingUp,
            List<SourceStatus> sources) {
        /** The lag of the views that are catching up, which stopped when their migration began. */
        public double stoppedSeconds() {
            return migration.map(running -> running.elapsedMillis() / 1000.0).orElse(0.0);
        }
    }

    /** The views that a rebuild has stopped at {@code point}. {@code secondsLeft} is 0 once the estimate has passed. */
    record CatchingUp(List<String> views, long point, double secondsLeft) {}

    record NodeStatus(
            int node,
            String host,
            String endpoint,
            MembershipState membershipState,
            boolean up,
            boolean voter,
            int shardsLed,
            int replicas,
            int replicasBehind) {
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

    /** {@code endpoint} is the {@code ADDRESS:PORT} at which it will speak SQL. */
    record NewNode(String endpoint, Optional<String> host) {}

    /** Holds a problem, or what the node must be started with. */
    record AddReply(Optional<Problem> problem, Optional<Invitation> invitation) {}

    record Invitation(
            int node,
            String cluster,
            int shards,
            int founders,
            List<String> peers,
            List<String> hosts,
            boolean founderMustRestart) {}

    record UserList(List<User> users) {}

    record User(String name, Role role) {}

    record ChangeUser(String author, UserChange change) {
        public ChangeUser {
            Objects.requireNonNull(change, "change is missing");
        }
    }

    record OwnPassword(String author, ScramVerifier verifier) {
        public OwnPassword {
            Objects.requireNonNull(author, "author is missing");
            Objects.requireNonNull(verifier, "verifier is missing");
        }
    }

    record Changed(long usersVersion) {}

    record Drain(int node) {}

    /** Holds a problem, or what the drain is waiting for, or neither if the node may be switched off. */
    record DrainReply(Optional<Problem> problem, Optional<String> waitingFor) {}

    /** All the sources that there are to be. A dry run only says what would change. */
    record DeclareSources(Map<String, SourceSpec> sources, boolean dryRun) {}

    record ResetSource(String name) {}

    /** A sentence for each change. */
    record SourceChanges(List<String> changes) {}

    record History(List<MigrationReport> migrations) {}

    /** Empty if there is no such version. */
    record Sources(Optional<List<SourceFile>> files) {}
}
