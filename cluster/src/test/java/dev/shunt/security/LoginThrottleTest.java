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

        assertThatThrownBy(() -> throttle.record("a", "ana", true)).hasMessageContaining("too many failed logins");
        assertThatThrownBy(() -> throttle.record("a", "ana", false)).hasMessageContaining("too many failed logins");
    }

    @Test
    void aNeighbourBehindAProxyKeepsOutNobodyWhoHasLoggedInAndGuessesNoFaster() {
        throttle.record("proxy", "ana", true);
        throttle.record("proxy", "ben", true);
        IntStream.range(0, 100).forEach(n -> throttle.record("proxy", "user" + n, false));

        throttle.admit("proxy", "ana");
        throttle.record("proxy", "ana", true);
        for (int guess = 0; guess < 10_020; guess++) {
            String name = guess < 10 ? "ben" : "other" + guess;
            assertThatThrownBy(() -> throttle.record("proxy", name, false)).hasMessageContaining("try again in 2 s");
        }
        assertThatThrownBy(() -> throttle.record("proxy", "ben", true)).hasMessageContaining("too many failed logins");
    }
}
