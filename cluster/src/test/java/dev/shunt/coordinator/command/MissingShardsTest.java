package dev.shunt.coordinator.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MissingShardsTest {
    private static final ShardId LACKING = new ShardId(11);
    private static final ShardId OTHER = new ShardId(3);

    @Test
    void anUnverifiedCopyIsNamedAndNoRestoreIsAdvised() {
        assertThat(MissingShards.explain(List.of(LACKING), Map.of(new NodeId(6), Set.of(LACKING, OTHER)), List.of()))
                .startsWith("Node 6 has an unverified copy of [shard-11].")
                .contains("shards/unverified")
                .doesNotContain("No node", "Restore");
    }

    @Test
    void aFullDiskIsRuledOutBeforeARestoreIsAdvised() {
        assertThat(MissingShards.explain(List.of(LACKING), Map.of(), List.of()))
                .containsSubsequence("disk is full", "make room", "restore from a backup");
    }

    @Test
    void oneOfAnotherShardIsNoHelp() {
        assertThat(MissingShards.explain(List.of(LACKING), Map.of(new NodeId(6), Set.of(OTHER)), List.of(5)))
                .isEqualTo(
                        "No node that is up has a current copy of 1 of the shards. Waiting for one of the nodes [5].");
    }
}
