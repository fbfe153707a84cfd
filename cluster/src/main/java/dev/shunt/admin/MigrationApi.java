package dev.shunt.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.Blocker;
import dev.shunt.change.ChangeCounts;
import dev.shunt.change.Edits;
import dev.shunt.change.Estimate;
import dev.shunt.change.Impact;
import dev.shunt.change.Lineage;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Notices;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.security.Role;
import dev.shunt.sql.text.DefinitionEdit;
import dev.shunt.value.Since;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Plans and runs changes to the graph, and says what it is and has been. */
public interface MigrationApi {
    Procedure<PlanRequest, PlanReply> PLAN = new Procedure<>("plan", Role.MIGRATE, PlanRequest.class, PlanReply.class);

    /** The same plan, with what is needed only to show it. */
    Procedure<PlanRequest, Explanation> EXPLAIN =
            new Procedure<>("explain", Role.MIGRATE, PlanRequest.class, Explanation.class);

    /** Answers as soon as the migration is in the journal. */
    Procedure<ApplyRequest, ApplyReply> APPLY =
            new Procedure<>("apply", Role.MIGRATE, ApplyRequest.class, ApplyReply.class);

    /** Answers when the migration has ended, or after about half a second. */
    Procedure<Watch, MigrationReport> WATCH = new Procedure<>("watch", Role.READ, Watch.class, MigrationReport.class);

    /** Rolls the migration back, unless it has ended. */
    Procedure<Cancel, MigrationReport> CANCEL =
            new Procedure<>("cancel", Role.MIGRATE, Cancel.class, MigrationReport.class);

    /** Cancels an author's requests that are still being planned, and gives the migrations that came of them. */
    Procedure<Withdraw, History> WITHDRAW = new Procedure<>("withdraw", Role.MIGRATE, Withdraw.class, History.class);

    /** Swaps the migration in if it is held. While the reply's report is FILLING or HELD, nothing was done yet. */
    Procedure<Promote, ApplyReply> PROMOTE = new Procedure<>("promote", Role.MIGRATE, Promote.class, ApplyReply.class);

    /** The number of the newest migration, or 0, once the requests that are being planned have been answered. */
    Procedure<Procedure.Empty, Watch> LATEST = new Procedure<>("latest", Role.READ, Procedure.Empty.class, Watch.class);

    /** What an {@link ApplyRequest} names as {@code after}. */
    Procedure<Procedure.Empty, Revision> REVISION =
            new Procedure<>("revision", Role.READ, Procedure.Empty.class, Revision.class);

    Procedure<Procedure.Empty, History> HISTORY =
            new Procedure<>("history", Role.READ, Procedure.Empty.class, History.class);

    Procedure<Watch, Milestone.Steps> JOURNAL =
            new Procedure<>("journal", Role.READ, Watch.class, Milestone.Steps.class);

    Procedure<Procedure.Empty, Prospect> PROSPECT =
            new Procedure<>("prospect", Role.READ, Procedure.Empty.class, Prospect.class);

    /** Of the live graph. */
    Procedure<Procedure.Empty, Lineage> LINEAGE =
            new Procedure<>("lineage", Role.READ, Procedure.Empty.class, Lineage.class);

    /** The live definitions. */
    Procedure<Procedure.Empty, Sources> EXPORT =
            new Procedure<>("export", Role.READ, Procedure.Empty.class, Sources.class);

    /** Tells this cluster's graph from any other's, so that a folder can find its base. */
    Procedure<Procedure.Empty, GraphId> GRAPH_ID =
            new Procedure<>("graph_id", Role.READ, Procedure.Empty.class, GraphId.class);

    /** The edits that a revert would make. It changes nothing. */
    Procedure<UndoRequest, Undo> UNDO = new Procedure<>("undo", Role.MIGRATE, UndoRequest.class, Undo.class);

    /** The definitions of the version before the live one. */
    Procedure<Procedure.Empty, Sources> PRIOR =
            new Procedure<>("prior", Role.MIGRATE, Procedure.Empty.class, Sources.class);

    /**
     * @param sources all of the author's files. A revert has none
     * @param edits if present, only these are made. Otherwise the sources take the place of the live graph
     * @param allowMassDrop whether it may drop most of a large graph
     * @param author whose own migrations a folder without a base may undo. {@code apply} puts its author here
     * @param overwrite whether sources without {@code edits} may undo other people's migrations too
     * @param declarations the changes to sources and sinks, which only an admin may apply
     */
    record PlanRequest(
            List<SourceFile> sources,
            PlanOptions options,
            Optional<Edits> edits,
            boolean allowMassDrop,
            Optional<String> author,
            Optional<Boolean> overwrite,
            @Since(5) Optional<List<DeclarationEdit>> declarations) {
        public PlanRequest(
                List<SourceFile> sources, PlanOptions options, Optional<Edits> edits, boolean allowMassDrop) {
            this(sources, options, edits, allowMassDrop, Optional.empty(), Optional.empty(), Optional.empty());
        }

        public PlanRequest(List<SourceFile> sources, PlanOptions options) {
            this(sources, options, Optional.empty(), false);
        }

        public PlanRequest with(Edits only) {
            return new PlanRequest(sources, options, Optional.of(only), allowMassDrop, author, overwrite, declarations);
        }

        public PlanRequest by(String name) {
            return new PlanRequest(sources, options, edits, allowMassDrop, Optional.of(name), overwrite, declarations);
        }

        public PlanRequest overwriting(boolean allowed) {
            return new PlanRequest(sources, options, edits, allowMassDrop, author, Optional.of(allowed), declarations);
        }

        public PlanRequest declaring(List<DeclarationEdit> changes) {
            return new PlanRequest(
                    sources,
                    options,
                    edits,
                    allowMassDrop,
                    author,
                    overwrite,
                    Optional.of(changes).filter(all -> !all.isEmpty()));
        }

        public List<DeclarationEdit> declarationEdits() {
            return declarations.orElse(List.of());
        }
    }

    /**
     * Holds a problem or a plan.
     *
     * @param untouched counts the live tables and views that the plan does not list
     * @param unrehearsed the views that the rehearsal has not reached, and that are compared on real keys before the swap
     */
    record PlanReply(
            Optional<Problem> problem,
            long liveVersion,
            List<TableChange> tables,
            int untouched,
            double estimatedSeconds,
            Optional<Estimate> estimate,
            Notices notices,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unrehearsed) {
        @JsonProperty(access = JsonProperty.Access.READ_ONLY)
        public ChangeCounts counts() {
            return ChangeCounts.of(tables);
        }

        public PlanReply withSinks(List<String> sinks) {
            var all = new Notices(
                    notices.undoes(),
                    notices.keeps(),
                    notices.waitsFor(),
                    sinks,
                    notices.access(),
                    notices.costs(),
                    notices.expiry());
            return new PlanReply(problem, liveVersion, tables, untouched, estimatedSeconds, estimate, all, unrehearsed);
        }

        public PlanReply alsoWaitingFor(List<Blocker> more) {
            List<Blocker> blockers =
                    Stream.concat(notices.waitsFor().stream(), more.stream()).toList();
            var all = new Notices(
                    notices.undoes(),
                    notices.keeps(),
                    blockers,
                    notices.sinks(),
                    notices.access(),
                    notices.costs(),
                    notices.expiry());
            return new PlanReply(problem, liveVersion, tables, untouched, estimatedSeconds, estimate, all, unrehearsed);
        }

        public static PlanReply of(Problem problem, long liveVersion) {
            return new PlanReply(
                    Optional.of(problem), liveVersion, List.of(), 0, 0, Optional.empty(), Notices.NONE, List.of());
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
     * @param after the journal's revision, as an earlier reply named it. Without it, a copy of the
     *     request that was held up on the way could undo whatever has been applied since.
     * @param message and {@code commit} are for the history
     * @param noWait whether it is refused where it would have to queue
     */
    record ApplyRequest(
            PlanRequest plan,
            String token,
            String author,
            Optional<Expectation> expected,
            boolean revert,
            Optional<Long> after,
            Optional<String> message,
            Optional<String> commit,
            boolean noWait,
            Optional<Long> sentAtVersion) {
        /** A login replaces only the request's author, so the plan's must not be another. */
        public ApplyRequest {
            plan = plan == null || author == null ? plan : plan.by(author);
        }

        public static ApplyRequest of(PlanRequest plan, String token, String author) {
            return new ApplyRequest(
                    plan,
                    token,
                    author,
                    Optional.empty(),
                    false,
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty(),
                    false,
                    Optional.empty());
        }

        /**
         * Finds the migration that the token's request began, and begins none, as it follows no revision. Its file keeps it
         * from attaching to one with the same definitions.
         */
        public static ApplyRequest askingFor(String token) {
            var files = List.of(new SourceFile("question.sql", "-- " + token));
            return of(new PlanRequest(files, new PlanOptions(false, false, false, Optional.empty())), token, "");
        }

        public ApplyRequest expecting(Optional<Expectation> seen) {
            return new ApplyRequest(plan, token, author, seen, revert, after, message, commit, noWait, sentAtVersion);
        }

        /** The version that was live when it was first sent stays with it, as a new coordinator does not know since when it waits. */
        public ApplyRequest firstSentAt(Optional<Long> version) {
            return new ApplyRequest(plan, token, author, expected, revert, after, message, commit, noWait, version);
        }

        public ApplyRequest following(long revision) {
            return new ApplyRequest(
                    plan,
                    token,
                    author,
                    expected,
                    revert,
                    Optional.of(revision),
                    message,
                    commit,
                    noWait,
                    sentAtVersion);
        }
    }

    /**
     * Holds a problem, or the migration that was started or attached to, or the revision that the request must be sent again
     * to follow, or none of them if there is nothing to do.
     */
    record ApplyReply(Optional<Problem> problem, Optional<MigrationReport> migration, Optional<Long> mustFollow) {
        public static final ApplyReply NOTHING_TO_DO =
                new ApplyReply(Optional.empty(), Optional.empty(), Optional.empty());

        public static ApplyReply of(MigrationReport migration) {
            return new ApplyReply(Optional.empty(), Optional.of(migration), Optional.empty());
        }

        public static ApplyReply askAgainAfter(long revision) {
            return new ApplyReply(Optional.empty(), Optional.empty(), Optional.of(revision));
        }

        public static ApplyReply refused(Problem problem) {
            return new ApplyReply(Optional.of(problem), Optional.empty(), Optional.empty());
        }
    }

    record Watch(long migration) {}

    /** @param after the revision that it follows. Without one, a late copy of it is not fenced */
    record Promote(long migration, Optional<Long> after) {}

    /**
     * It changes whenever a request that was sent earlier must no longer take effect. Its lower half grows when a migration
     * is entered in the journal, swaps or ends. The upper half changes with each request that is taken up, and with the coordinator.
     */
    record Revision(long number, Optional<Long> liveVersion) {
        public static Revision of(long ofJournal, int fence, long liveVersion) {
            return new Revision((long) fence << Integer.SIZE | ofJournal, Optional.of(liveVersion));
        }

        /** A request that follows only this is valid until the journal moves on. */
        public long ofJournal() {
            return Integer.toUnsignedLong((int) number);
        }
    }

    /** The live graph, and what the migrations that have yet to swap would make of it. */
    record Prospect(Lineage live, Optional<Lineage> next, Optional<Impact> impact) {}

    /** It is absent until the first migration. */
    record GraphId(Optional<String> id) {}

    /** Without a number, it is the migration that swapped last. */
    record UndoRequest(Optional<Long> migration) {}

    /** Holds a problem, or the edits that undo a migration. */
    record Undo(Optional<Problem> problem, Optional<Long> migration, List<DefinitionEdit> edits) {
        public static Undo refused(String why) {
            return new Undo(Optional.of(new Problem(Problem.Kind.REFUSED, why)), Optional.empty(), List.of());
        }

        /** What the history says of the revert, unless its author says something else. */
        public String message() {
            return migration.map(id -> "Revert migration " + id).orElse("Revert");
        }
    }

    record Cancel(long migration, Optional<String> author) {}

    record Withdraw(String author) {}

    record History(List<MigrationReport> migrations) {}

    /** Empty if there is no such version. */
    record Sources(Optional<List<SourceFile>> files) {}
}
