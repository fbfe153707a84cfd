package dev.shunt.coordinator.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.protocol.ToCoordinator;
import dev.shunt.transport.TransportException;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdministrationTest {
    private static final ToCoordinator.Command APPLY = new ToCoordinator.Command("apply", "{}");

    @Test
    void aBugReachesTheUserAndOnlyAFaultIsTriedAgain() {
        for (Throwable bug : List.of(
                new IllegalStateException("odd"),
                new StackOverflowError("odd"),
                new UncheckedIOException("odd", new IOException()))) {
            assertThat(Administration.explain(APPLY, bug))
                    .hasMessageContaining("odd")
                    .isInstanceOfSatisfying(
                            SqlException.class, told -> assertThat(told.state()).isEqualTo(SqlState.INTERNAL_ERROR));
        }
        for (Throwable fault : List.of(new IOException("deposed"), new TransportException("cut off"))) {
            assertThat(Administration.explain(APPLY, fault)).isSameAs(fault);
        }
    }
}
