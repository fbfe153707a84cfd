package dev.shunt.cli.show;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.StatusApi.NodeStatus;
import dev.shunt.topology.MembershipState;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class IdleNodesTest {
    @Test
    void itCountsTheMembersBeyondTheShards() {
        assertThat(IdleNodes.describe(List.of(member(1), member(1), member(0), member(0))))
                .hasValueSatisfying(text ->
                        assertThat(text).startsWith("2 of the 4 nodes have nothing to lead, as there are 2 shards."));
    }

    @Test
    void itIsSilentIfEachMemberCouldLeadOneOrNoneLeadsYet() {
        assertThat(IdleNodes.describe(List.of(member(2), member(1), member(0)))).isEmpty();
        assertThat(IdleNodes.describe(List.of(member(1), node(MembershipState.REMOVED, 0))))
                .isEmpty();
        assertThat(IdleNodes.describe(List.of(member(0), member(0)))).isEmpty();
    }

    private static NodeStatus member(int led) {
        return node(MembershipState.MEMBER, led);
    }

    private static NodeStatus node(MembershipState state, int led) {
        return new NodeStatus(
                0, "host", "host:5433", state, true, false, led, 3, 0, Optional.empty(), Optional.empty());
    }
}
