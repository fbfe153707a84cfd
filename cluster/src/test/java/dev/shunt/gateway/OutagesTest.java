package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.RecoveryApi.Outage;
import dev.shunt.log.trust.LogPosition;
import dev.shunt.log.trust.LogReport;
import dev.shunt.log.trust.Stalemate;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.testing.Shapes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.NodeId;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OutagesTest {
    @Test
    void aSoleVoterIsToldOfNoOthers() {
        ClusterShape alone = Shapes.onHosts("a");
        var damaged = new LogReport(1, new LogPosition(1, 5), VoterSet.of(alone.firstVoters()), false, false, false);

        Outage outage = Outages.describe(Stalemate.among(Map.of(new NodeId(0), damaged), alone.firstVoters())
                .orElseThrow());

        assertThat(outage.awaiting()).contains("the log on node 0 is damaged, and no other node keeps one");
        assertThat(outage.riskOfVouching().orElseThrow()).contains("Every write before the damage is kept");
    }
}
