package dev.shunt.console.api;

import dev.shunt.admin.Expectation;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.MigrationApi.Explanation;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.admin.Procedure;
import dev.shunt.change.Budget;
import dev.shunt.change.Edits;
import dev.shunt.change.PlanOptions;
import dev.shunt.console.http.HttpRefusal;
import dev.shunt.console.http.Status;
import dev.shunt.database.Database;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * A revert in two calls: one shows the plan, and the other starts exactly that plan or nothing. It never stops a view or
 * drops data; those take the command line's flags.
 */
final class Reverts {
    private static final int PLANS_KEPT = 4;
    private static final Duration RETAIN = Duration.ofMinutes(5);
    private static final PlanOptions OPTIONS =
            new PlanOptions(false, false, false, Optional.of(Budget.UNLIMITED), RETAIN.toMillis());

    /** There is a token if the plan can be started. */
    record Offer(MigrationApi.PlanReply plan, Optional<String> token) {}

    private final String author;
    private final SequencedMap<String, ApplyRequest> offered = new LinkedHashMap<>();

    Reverts(String author) {
        this.author = author;
    }

    /** Without a number, it goes back one version. */
    Offer plan(MigrationApi.UndoRequest wanted, Database cluster) {
        long revision = MigrationApi.REVISION.call(cluster, Procedure.NOTHING).ofJournal();
        MigrationApi.Undo undo = MigrationApi.UNDO.call(cluster, wanted);
        undo.problem().ifPresent(problem -> {
            throw new HttpRefusal(Status.CONFLICT, problem.message());
        });
        var request = new PlanRequest(List.of(), OPTIONS).with(Edits.tracked(undo.edits()));
        Explanation shown = MigrationApi.EXPLAIN.call(cluster, request);
        return new Offer(
                shown.plan(),
                shown.expectation()
                        .map(expected -> offer(
                                request, expected, revision, wanted.migration().isEmpty(), undo.message())));
    }

    /** May be repeated: the token finds the migration that it started. */
    ApplyReply start(String token, Database cluster) {
        ApplyReply reply = MigrationApi.APPLY.call(cluster, find(token));
        if (reply.mustFollow().isPresent()) {
            throw new HttpRefusal(Status.CONFLICT, "Another migration has run since this plan. Nothing was changed.");
        }
        return reply;
    }

    private synchronized String offer(
            PlanRequest request, Expectation expected, long revision, boolean oneVersion, String message) {
        String token = UUID.randomUUID().toString();
        offered.put(
                token,
                new ApplyRequest(
                        request,
                        token,
                        author,
                        Optional.of(expected),
                        oneVersion,
                        Optional.of(revision),
                        Optional.of(message),
                        Optional.empty(),
                        false,
                        Optional.empty()));
        if (offered.size() > PLANS_KEPT) {
            offered.pollFirstEntry();
        }
        return token;
    }

    private synchronized ApplyRequest find(String token) {
        return Optional.ofNullable(offered.get(token))
                .orElseThrow(
                        () -> new HttpRefusal(Status.CONFLICT, "That plan is no longer known. Nothing was changed."));
    }
}
