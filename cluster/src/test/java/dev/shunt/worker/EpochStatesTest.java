package dev.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.protocol.EpochId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EpochStatesTest {
    @Test
    void replaysThatPublishNothingDoNotPileUp() {
        var epochs = new EpochStates();
        var published = new EpochId(1, 1);
        List<EpochId> all =
                List.of(published, new EpochId(1, 2), new EpochId(2, 1), new EpochId(3, 1), new EpochId(4, 1));
        all.forEach(epoch -> epochs.add(epoch, new EpochState(Map.of(), Map.of()), true));

        epochs.releaseUnpublished(published, 4);

        assertThat(all).filteredOn(epochs::has).containsExactly(published, new EpochId(3, 1), new EpochId(4, 1));
    }
}
