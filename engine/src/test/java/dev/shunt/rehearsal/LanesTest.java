package dev.shunt.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LanesTest {
    @Test
    void anEarlierRunsFindingCountsThoughALaterRunEndsFirstAndThrows() {
        var laterBegan = new CompletableFuture<String>().orTimeout(1, TimeUnit.MINUTES);

        Optional<String> finding = new Lanes(2).firstFinding(2, () -> true, number -> {
            if (number == 0) {
                return Optional.of(laterBegan.join());
            }
            laterBegan.complete("wrong");
            throw new IllegalStateException();
        });

        assertThat(finding).contains("wrong");
    }
}
