package dev.shunt.sources;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressTest {
    @Test
    void aSourceThatHasCaughtUpLagsUntilItsCommitsCanBeRead() {
        var progress = new Progress(20_000);
        progress.advance(29_800, 29_700);

        assertThat(200 + progress.lag(29_900, 200)).isEqualTo(9_900);
        assertThat(progress.lag(29_900, 0)).isEqualTo(200);
        assertThat(progress.lag(30_100, 200)).isEqualTo(400);
    }

    @Test
    void anEarlierTimeUndoesNoProgress() {
        var progress = new Progress(20_000);
        progress.advance(21_000, 0);

        assertThat(progress.lag(22_000, 0)).isEqualTo(2_000);
    }
}
