package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi;
import dev.shunt.algebra.SourceFile;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.cli.common.ClusterOptions;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.show.Palette;
import dev.shunt.cli.show.TestReport;
import dev.shunt.client.AdminClient;
import dev.shunt.graphtest.DataTest;
import dev.shunt.graphtest.DataTestRunner;
import dev.shunt.graphtest.Outcome;
import dev.shunt.graphtest.Outcome.Verdict;
import dev.shunt.sql.text.GraphText;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Decides by a graph's data tests whether a held version goes live. The cluster knows only of a hold, so a command that is cut short
 * leaves the old version live, and the same command takes the hold up again.
 */
final class Audit {
    /** What became of the migration, and the command's exit code. */
    record Decision(MigrationReport migration, int exit) {
        static Decision of(MigrationReport migration) {
            return new Decision(migration, Exit.of(migration));
        }
    }

    private final DataTestRunner runner;
    private final boolean staysHeld;
    private final String author;

    /** Reads the tests at once, so that a mistake in one costs no build. */
    Audit(GraphInput input, boolean staysHeld, String author) throws IOException {
        List<DataTest> tests = input.dataTests();
        if (tests.isEmpty()) {
            throw new IllegalArgumentException(
                    "--audit finds no data test: list them under data_tests in a YAML file of the graph.");
        }
        runner = new DataTestRunner(tests);
        this.author = author;
        this.staysHeld = staysHeld;
    }

    Decision decide(
            MigrationReport held, MigrationApi.PlanRequest request, AdminClient client, ClusterOptions cluster) {
        if (held.phase() == Phase.DONE && !held.tables().isEmpty()) {
            cluster.say("No data test was run: migration %d was promoted before they could be.".formatted(held.id()));
            return new Decision(held, Exit.UNDECIDED);
        } else if (held.phase() != Phase.HELD) {
            return Decision.of(held);
        }
        UnaryOperator<List<SourceFile>> next = live -> request.edits()
                .map(edits -> GraphText.edited(live, edits.definitions()))
                .orElse(request.sources());
        List<Outcome> outcomes =
                runner.run(client, held, next, outcome -> cluster.say(TestReport.of(outcome, Palette.ofTerminal())));
        cluster.say("Data tests: " + TestReport.summary(outcomes) + ".");
        boolean isOwn = cluster.isMe(held.author(), author);
        if (!isOwn) {
            cluster.say(
                    "Migration %d is a hold by %s, and stays held. To end it, run shunt promote %1$d or shunt cancel %1$d."
                            .formatted(held.id(), held.author()));
        }
        if (Outcome.count(outcomes, Verdict.FAILED) > 0) {
            return staysHeld || !isOwn ? new Decision(held, Exit.WRONG_ANSWER) : rollBack(held, client);
        } else if (Outcome.count(outcomes, Verdict.ERROR) > 0) {
            cluster.say("What was built is kept. Run the same command again once every test can run.");
            return new Decision(held, Exit.UNDECIDED);
        }
        if (staysHeld) {
            return Decision.of(held);
        }
        return isOwn ? promote(held, client) : new Decision(held, Exit.REFUSED);
    }

    /** Somebody may have promoted it meanwhile, and the exit code must still tell of the failed test. */
    private static Decision rollBack(MigrationReport held, AdminClient client) {
        MigrationReport ended = client.cancel(held.id());
        return ended.phase() == Phase.DONE
                ? new Decision(ended, Exit.WRONG_ANSWER)
                : Decision.of(ended.saying("a data test failed"));
    }

    private static Decision promote(MigrationReport held, AdminClient client) {
        MigrationApi.ApplyReply reply = client.promote(held.id());
        reply.problem().ifPresent(problem -> System.err.println(problem.message()));
        return reply.problem()
                .map(problem -> new Decision(held, Exit.of(problem)))
                .orElseGet(() -> Decision.of(reply.migration().orElseThrow()));
    }
}
