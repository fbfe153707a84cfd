package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.Blocker;
import dev.shunt.planner.PlanFootprint;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Migration 5 waits for room on the cluster, and 9, which does not overlap it, asks to begin. */
class MigrationQueueTest {
    @Test
    void aLaterOneMayUseTheRoomThatAnEarlierOneLeaves() {
        assertThat(blockers(4, claim(Set.of("other"), true))).isEmpty();
    }

    @Test
    void butNotOnceThatHasKeptItWaiting() {
        assertThat(blockers(6, claim(Set.of("other"), true))).containsExactly(5L);
    }

    @Test
    void whatBuildsNothingOrOnlyViewsThatAreSetAsideStillGoesFirst() {
        assertThat(blockers(6, claim(Set.of("other"), false))).isEmpty();
        assertThat(blockers(6, claim(Set.of(), true))).isEmpty();
    }

    private static List<Long> blockers(long crowdedBy, Claim later) {
        var waiting = new QueuedMigration(
                5,
                new Submission("token", "", "ann", Optional.empty(), Optional.empty(), false, false, 0),
                null,
                Optional.empty(),
                List.of(),
                claim(Set.of("view"), true).waitingFor(Map.of(crowdedBy, "there is no room")));
        return MigrationQueue.EMPTY.with(waiting).blockersOf(9, later, List.of()).stream()
                .map(Blocker::migration)
                .toList();
    }

    private static Claim claim(Set<String> edited, boolean builds) {
        var footprint =
                new PlanFootprint(edited, edited, edited, edited, Set.of(), Set.of(), Set.of(), Set.of(), Set.of());
        return new Claim(footprint, builds, false, Map.of());
    }
}
