package dev.shunt.console.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.console.http.Refusal;
import dev.shunt.console.http.Request;
import dev.shunt.security.Logins;
import dev.shunt.security.Users;
import dev.shunt.security.scram.Verifier;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SessionsTest {
    private Instant now = Instant.EPOCH;
    private final Sessions sessions =
            new Sessions(new Logins(_ -> Users.AT_FIRST, Optional.of(Verifier.of("secret"))), () -> now);

    @Test
    void aTokenRunsOut() {
        String token = open();
        now = now.plus(Sessions.LIFETIME).minusSeconds(1);
        assertThat(userOf("Bearer " + token)).isEqualTo(Users.FOUNDER);
        now = now.plusSeconds(1);
        assertThatThrownBy(() -> userOf("Bearer " + token)).isInstanceOf(Refusal.class);
    }

    @Test
    void oneLoginTooManyEndsTheOldest() {
        List<String> tokens =
                Stream.generate(this::open).limit(Sessions.MOST_PER_USER + 1).toList();
        assertThatThrownBy(() -> userOf("Bearer " + tokens.getFirst())).isInstanceOf(Refusal.class);
        assertThat(userOf("Bearer " + tokens.get(1))).isEqualTo(Users.FOUNDER);
    }

    @Test
    void malformedCredentialsAreJustWrong() {
        for (String header : List.of("", "Basic", "Basic !", "Basic c2h1bnQ=", "Bearer ", "Digest x")) {
            assertThatThrownBy(() -> userOf(header)).as(header).isInstanceOf(Refusal.class);
        }
    }

    private String open() {
        return sessions.open(Users.FOUNDER, "secret", "test");
    }

    private String userOf(String authorization) {
        return sessions.userOf(new Request("POST", "/", Map.of("authorization", authorization), "", "test"))
                .name();
    }
}
