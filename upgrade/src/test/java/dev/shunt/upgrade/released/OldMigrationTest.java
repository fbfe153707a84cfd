package dev.shunt.upgrade.released;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.upgrade.released.UnfinishedMigration.Choices;
import dev.shunt.upgrade.released.UnfinishedMigration.Limits;
import dev.shunt.upgrade.released.UnfinishedMigration.Request;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OldMigrationTest {
    @Test
    void oneThatMustBeginAgainKeepsItsBudget() {
        var limits = new Limits(
                Optional.empty(), Optional.of(5L << 20), Optional.empty(), Optional.of(0.1), Optional.empty());
        var plan = new OldMigration.Route(
                List.of(), OldVersion.EMPTY.dataflow(), OldVersion.EMPTY, 1, Map.of(), Optional.empty());
        var reach = new OldMigration.Reach(
                Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), Set.of(), Set.of());
        var running = new OldMigration(
                1,
                new Request("token", "", "ann", Optional.empty(), Optional.empty(), false, false, 0),
                plan,
                reach,
                List.of(),
                List.of(),
                null,
                0,
                Optional.of(new Choices(false, false, false, Optional.of(limits), 0, false)));

        assertThat(running.restarting().unfinished().options().budget()).contains(limits);
    }
}
