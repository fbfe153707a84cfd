package dev.shunt.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.storage.StateReader;
import dev.shunt.storage.run.Cursor;
import dev.shunt.storage.run.Run;
import dev.shunt.storage.run.RunBuilder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayerImageTest {
    private static final int EPOCHS = 6000;
    private static final int ENTRIES = 20;
    private static final long CUT = 1001;

    @Test
    void epochsOfOneSizeLeaveFewRunsAndNoneAcrossACut() {
        LayerImage image = LayerImage.EMPTY;
        var charged = new ArrayList<Run>();
        for (long epoch = 1; epoch <= EPOCHS; epoch++) {
            image = image.with(
                    run(epoch),
                    epoch > CUT ? CUT : 0,
                    run -> assertThat(charged.remove(run)).isTrue());
            charged.addFirst(image.runs().getFirst());
        }

        List<Run> runs = image.runs();
        assertThat(runs).hasSizeLessThan(40).isEqualTo(charged);
        assertThat(runs).noneMatch(run -> run.firstEpoch() <= CUT && run.lastEpoch() > CUT);
        assertThat(runs.stream().mapToInt(Run::size).sum()).isEqualTo(EPOCHS * ENTRIES);
    }

    /** Its keys are those of no other epoch. */
    private static Run run(long epoch) {
        var builder = new RunBuilder(ENTRIES, ENTRIES * Long.BYTES);
        try (var entries = new Cursor() {
            private int given;

            @Override
            public boolean next() {
                show(StateReader.keyOf(epoch * ENTRIES + given), 0, Long.BYTES, Long.BYTES, false);
                return given++ < ENTRIES;
            }
        }) {
            while (entries.next()) {
                builder.add(entries);
            }
        }
        return builder.build(epoch, epoch);
    }
}
