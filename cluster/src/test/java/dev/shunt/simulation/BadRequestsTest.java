package dev.shunt.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.admin.MigrationApi.PlanRequest;
import dev.shunt.change.PlanOptions;
import dev.shunt.loop.Futures;
import dev.shunt.protocol.ToCoordinator;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that the command line never sends, and a person may. */
class BadRequestsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "token":"t",     | ''                                              | request.token is missing
            "author":"ann",  | ''                                              | request.author is missing
            "token":"t"      | "token":""                                      | the token is empty
            "token":"t"      | "token":"set-aside-9"                           | the cluster's own
            "token":"t"      | "token":"t","expected":{"fingerprint":""}       | request.expected.tables is missing
            "sources":[      | "edits":{"definitions":[]},"sources":[          | request.plan.edits.own_migrations is missing
            "sources":[      | "sources":[null,                                | request.plan.sources[] is missing
            "hold":false     | "budget":{"cpu_share":0}                        | cpu_share
            "hold":false     | "budget":{"window_millis":-1}                   | negative
            """)
    void anApplyThatIsNotWholeNeverReachesTheLog(String good, String bad, String message) {
        var rehearsal = new Rehearsal(1);
        SimulatedCluster cluster = rehearsal.cluster;
        var plan = new PlanRequest(
                Change.METADATA.target().sources(), new PlanOptions(false, false, false, Optional.empty()));
        long revision = cluster.state().journal().revision();
        String json = Json.write(ApplyRequest.of(plan, "t", "ann").following(revision));
        assertThat(json).contains(good);
        NodeId leader = cluster.log.leader().orElseThrow();

        Throwable failure = rehearsal.await(cluster.network
                .at(leader)
                .call(leader, ToCoordinator.ADMINISTER, new ToCoordinator.Command("apply", json.replace(good, bad)))
                .handle((_, thrown) -> thrown));

        assertThat(cluster.state().journal().revision()).isEqualTo(revision);
        assertThat(Futures.cause(failure))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        SqlException.class,
                        refusal -> assertThat(refusal.state()).isEqualTo(SqlState.INVALID_PARAMETER_VALUE));
    }
}
