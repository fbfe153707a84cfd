package dev.shunt.console.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.console.http.HttpRefusal;
import dev.shunt.console.http.Request;
import dev.shunt.security.Logins;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ConsoleSessionsTest {
    private Instant now = Instant.EPOCH;
    private final ConsoleSessions sessions =
            new ConsoleSessions(new Logins(_ -> Users.AT_FIRST, Optional.of(ScramVerifier.of("secret"))), () -> now);

    @Test
    void aTokenRunsOut() {
        String token = open();
        now = now.plus(ConsoleSessions.LIFETIME).minusSeconds(1);
        assertThat(userOf("Bearer " + token)).isEqualTo(Users.FOUNDER);
        now = now.plusSeconds(1);
        assertThatThrownBy(() -> userOf("Bearer " + token)).isInstanceOf(HttpRefusal.class);
    }

    @Test
    void oneLoginTooManyEndsTheOldest() {
        List<String> tokens = Stream.generate(this::open)
                .limit(ConsoleSessions.MOST_PER_USER + 1)
                .toList();
        assertThatThrownBy(() -> userOf("Bearer " + tokens.getFirst())).isInstanceOf(HttpRefusal.class);
        assertThat(userOf("Bearer " + tokens.get(1))).isEqualTo(Users.FOUNDER);
    }

    @Test
    void malformedCredentialsAreJustWrong() {
        for (String header : List.of("", "Basic", "Basic !", "Basic c2h1bnQ=", "Bearer ", "Digest x")) {
            assertThatThrownBy(() -> userOf(header)).as(header).isInstanceOf(HttpRefusal.class);
        }
    }

    /** Normalising this one would take many minutes, during which nobody else could log in. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLongPasswordIsRefusedBeforeItIsNormalised() {
        String marks = "a" + "\u0301".repeat(500_000) + "\u0316".repeat(500_000);
        assertThatThrownBy(() -> sessions.open(Users.FOUNDER, marks, "test")).isInstanceOf(HttpRefusal.class);
    }

    private String open() {
        return sessions.open(Users.FOUNDER, "secret", "test");
    }

    private String userOf(String authorization) {
        return sessions.userOf(new Request("POST", "/", Map.of("authorization", authorization), "", "test"))
                .name();
    }
}
