package dev.shunt.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.change.PlanOptions;
import dev.shunt.codec.Codec;
import dev.shunt.planner.GraphVersion;
import dev.shunt.planner.Plan;
import dev.shunt.planner.Planner;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class VersionLayoutTest {
    private static final PlanOptions OPTIONS = new PlanOptions(false, false, false, Optional.empty());

    @Test
    void editsAreSmallAndGiveExactlyTheNextLayout() throws IOException {
        Workload workload = Workload.read(Path.of("examples/larkspur"), 0, 1);
        var planner = new Planner();
        Plan plan = planner.plan(GraphVersion.EMPTY, workload.graph(), OPTIONS, 1);
        VersionLayout known = layoutOf(plan.next());
        for (Workload.Change change : workload.changes()) {
            plan = planner.plan(plan.next(), change.graph(), OPTIONS, plan.nextFreeNumber());
            VersionLayout next = layoutOf(plan.next());
            byte[] edits = Codec.encode(next.editsSince(known));

            assertThat(known.with(next.editsSince(VersionLayout.NONE)).equals(next))
                    .as(change.name())
                    .isTrue();
            known = known.with(Codec.decode(edits, VersionLayout.Edits.class));

            assertThat(known.equals(next)).as(change.name()).isTrue();
            assertThat(edits.length).as(change.name()).isLessThan(Codec.encode(next).length / 2);
        }
    }

    private static VersionLayout layoutOf(GraphVersion version) {
        return new VersionLayout(new VersionLayout.Stamp(1, version.number()), version.catalog(), version.dataflow());
    }
}
