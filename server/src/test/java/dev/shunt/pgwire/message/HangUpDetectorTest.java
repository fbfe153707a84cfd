package dev.shunt.pgwire.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A long pipeline hides the end of the stream, and the node has just woken from a pause. */
class HangUpDetectorTest {
    private long pauses;

    @Test
    void aResetThatIsSlowToComeIsAwaited() {
        assertThat(isHungUp(new ClosedFarAway())).isTrue();
    }

    @Test
    void aClientThatIsStillThereIsServed() {
        assertThat(isHungUp(OutputStream.nullOutputStream())).isFalse();
    }

    @Test
    void oneLookThatTimesOutProvesNothing() {
        var looks = List.of(Frontend.Ahead.NOTHING, Frontend.Ahead.THE_END).iterator();

        assertThat(new HangUpDetector(looks::next, new Backend(OutputStream.nullOutputStream()), () -> 0).isHungUp())
                .isTrue();
    }

    private boolean isHungUp(OutputStream client) {
        var detector = new HangUpDetector(() -> Frontend.Ahead.TOO_FAR, new Backend(client), () -> pauses);
        pauses++;
        return detector.isHungUp();
    }

    private static final class ClosedFarAway extends OutputStream {
        private static final Duration ROUND_TRIP = Duration.ofMillis(300);

        private OptionalLong firstWriteAt = OptionalLong.empty();

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            firstWriteAt = OptionalLong.of(firstWriteAt.orElseGet(System::nanoTime));
            if (System.nanoTime() - firstWriteAt.getAsLong() > ROUND_TRIP.toNanos()) {
                throw new IOException("Connection reset");
            }
        }
    }
}
