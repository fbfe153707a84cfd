package dev.shunt.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopyPaceTest {
    private static final int PIECE_BYTES = 512 << 10;

    @Test
    void nothingWaitsWhileEpochsAreOnTime() {
        assertThat(secondsWaitedFor(10_000, new CopyPace(1, () -> false))).isZero();
    }

    /** A second's worth may have been saved up, and this is two. */
    @Test
    void piecesWaitWhileTheyAreLate() {
        assertThat(secondsWaitedFor(32, new CopyPace(1, () -> true))).isPositive();
    }

    private static double secondsWaitedFor(int pieces, CopyPace pace) {
        return IntStream.range(0, pieces)
                .mapToDouble(_ -> pace.took(PIECE_BYTES))
                .sum();
    }
}
