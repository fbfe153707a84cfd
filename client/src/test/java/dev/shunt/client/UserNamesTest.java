package dev.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UserNamesTest {
    @Test
    void aNameMayHaveAnAtSign() {
        assertThat(List.of(
                        ClusterUrl.parse("postgresql://deploy%40example.com@a:7/shunt"),
                        ClusterUrl.parse("postgresql://deploy@example.com:secret@a:7/shunt"),
                        ClusterUrl.ofEnvironment(Map.of("PGHOST", "a", "PGUSER", "deploy@example.com"), 7)))
                .allSatisfy(url -> {
                    assertThat(url.user()).isEqualTo("deploy@example.com");
                    assertThat(url).hasToString("postgresql://deploy%40example.com@a:7/shunt");
                });
    }
}
