package dev.shunt.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoginThrottleTest {
    private Instant now = Instant.EPOCH;
    private final LoginThrottle throttle = new LoginThrottle(() -> now);

    @Test
    void afterTenFailuresEvenTheRightPasswordWaitsButOnlyForThatAddressAndUser() {
        IntStream.range(0, 10).forEach(_ -> throttle.record("a", "ana", false));

        assertThatThrownBy(() -> throttle.record("a", "ana", true)).hasMessageContaining("too many failed logins");
        throttle.record("b", "ana", true);
        throttle.record("a", "ben", true);

        now = now.plusSeconds(5);
        throttle.record("a", "ana", false);
        assertThatThrownBy(() -> throttle.admit("a", "ana")).hasMessageContaining("too many failed logins");
    }

    @Test
    void tryingManyNamesIsSlowedDownToo() {
        IntStream.range(0, 100).forEach(n -> throttle.record("a", "user" + n, false));

        assertThatThrownBy(() -> throttle.admit("a", "ana")).hasMessageContaining("too many failed logins");
    }
}
