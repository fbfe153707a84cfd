package dev.shunt.coordinator.command;

import static dev.shunt.testing.Shapes.nodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Shapes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MembershipTest {
    private static final NodeId FIRST = new NodeId(0);

    @ParameterizedTest
    @CsvSource({
        "aaaa, 0123, true",
        "aaaa, 123, true",
        "aaa, 012, false",
        "aaaa, 012, false",
        "abcd, 0123, true",
        "abbc, 0123, false",
        "abbb, 0123, false",
        "aabb, 0123, true",
        "abbbcd, 01234, false"
    })
    void aDrainMustLeaveThreeMembersUpAndNoFewerHostsThanCopiesCanUse(String hosts, String up, boolean allowed) {
        assertThat(Membership.obstacleToDraining(Shapes.onHosts(hosts), FIRST, nodes(up))
                        .isEmpty())
                .isEqualTo(allowed);
    }

    @Test
    void nothingDependsOnANodeThatIsStillJoining() {
        ClusterShape alone = Shapes.withJoiner(Shapes.onHosts("a"), 'b');
        var joiner = new NodeId(1);

        assertThat(alone.isDurable(nodes("0"))).isTrue();
        assertThat(alone.with(joiner, MembershipState.MEMBER).isDurable(nodes("0")))
                .isFalse();
        assertThat(alone.with(joiner, MembershipState.MEMBER).firstVoters()).isEqualTo(nodes("0"));
        assertThat(Membership.obstacleToDraining(alone, joiner, nodes("0"))).isEmpty();
        assertThat(Membership.obstacleToDraining(Shapes.withJoiner(Shapes.onHosts("aaa"), 'a'), FIRST, nodes("0123")))
                .isPresent();
    }
}
