package dev.shunt.sources;

import static dev.shunt.admin.SourceStatus.State.COPYING;
import static dev.shunt.admin.SourceStatus.State.STOPPED;
import static dev.shunt.admin.SourceStatus.State.STREAMING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.SourceStatus.State;
import dev.shunt.sources.sink.ReaderActivity;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunStatusTest {
    @Test
    void aStoppedSourceThatTriesAgainStaysStoppedUntilItHasStreamed() {
        assertThat(shown(Optional.of("why"), COPYING, COPYING, STREAMING, COPYING))
                .containsExactly(STOPPED, STOPPED, STREAMING, COPYING);
        assertThat(shown(Optional.of("why"), STREAMING, STREAMING)).containsExactly(STOPPED, STREAMING);
        assertThat(shown(Optional.empty(), COPYING)).containsExactly(COPYING);
    }

    private static Stream<State> shown(Optional<String> stop, State... reports) {
        var status = new RunStatus(stop);
        return Stream.of(reports)
                .map(state -> status.of(ReaderActivity.of(state, "")).state());
    }
}
