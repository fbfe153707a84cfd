package dev.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.session.Sessions;
import org.junit.jupiter.api.Test;

class LocalNodesTest {
    /** While a view is set aside, FLUSH answers only when its patience has run out. */
    @Test
    void upWaitsLongerForAFlushThanTheFlushWaitsForViews() {
        assertThat(LocalNodes.FLUSH_TIMEOUT).isGreaterThan(Sessions.FLUSH_PATIENCE.plusSeconds(10));
    }
}
