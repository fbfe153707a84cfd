package dev.shunt.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DoubtTest {
    @Test
    void theOneThatDemandsMoreWinsWhicheverCameFirst() {
        List<Doubt> rising = List.of(
                new Doubt.OfACopy(),
                new Doubt.OfTheStream("a restart", true),
                new Doubt.OfNulls("a lacking column"),
                new Doubt.OfTheStream("a logged statement", false));
        for (int more = 1; more < rising.size(); more++) {
            Doubt greater = rising.get(more);
            for (Doubt lesser : rising.subList(0, more)) {
                assertThat(lesser.and(greater)).isEqualTo(greater);
                assertThat(greater.and(lesser)).isEqualTo(greater);
            }
        }
    }
}
