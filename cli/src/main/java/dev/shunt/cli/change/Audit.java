package dev.shunt.cli.change;

import dev.shunt.admin.MigrationApi;
import dev.shunt.change.MigrationReport;
import dev.shunt.change.Phase;
import dev.shunt.change.TableChange;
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
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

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

    /** Reads the tests at once, so that a mistake in one costs no build. */
    Audit(GraphInput input, boolean staysHeld) throws IOException {
        List<DataTest> tests = input.dataTests();
        if (tests.isEmpty()) {
            throw new IllegalArgumentException(
                    "--audit finds no data test: list them under data_tests in a YAML file of the graph.");
        }
        runner = new DataTestRunner(tests, input.sources());
        this.staysHeld = staysHeld;
    }

    Decision decide(MigrationReport held, AdminClient client, ClusterOptions cluster) {
        if (held.phase() != Phase.HELD) {
            return Decision.of(held);
        }
        List<Outcome> outcomes = runner.run(
                client, held.tables().stream().map(TableChange::name).collect(Collectors.toSet()), outcome -> {
                    if (outcome.verdict() != Verdict.SKIPPED) {
                        cluster.say(TestReport.of(outcome, Palette.ofTerminal()));
                    }
                });
        cluster.say("Data tests: " + TestReport.summary(outcomes) + ".");
        if (Outcome.count(outcomes, Verdict.FAILED) > 0) {
            return staysHeld ? new Decision(held, Exit.WRONG_ANSWER) : rollBack(held, client);
        } else if (Outcome.count(outcomes, Verdict.ERROR) > 0) {
            cluster.say("What was built is kept. Run the same command again once every test can run.");
            return new Decision(held, Exit.UNDECIDED);
        }
        return staysHeld ? Decision.of(held) : promote(held, client);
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
