package dev.shunt.audit.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.audit.clients.Pause;
import java.util.function.Predicate;

/** What a fault waits for. Most of these are over within a second, so a fault at any time would seldom meet one. */
public enum Aim {
    MIGRATION,
    REBUILD,
    HOLD,
    /** The commit of a large one. With this aim some are huge, which takes more than two cores. */
    COPY;

    private static final int COMMON_SECONDS = 6;
    private static final int RARE_SECONDS = 30;

    /** Says whether it came in time. */
    boolean await(Stage stage, int witness) {
        return switch (this) {
            case MIGRATION ->
                Pause.until(COMMON_SECONDS, () -> stage.fleet().target().isMigrating(witness));
            case REBUILD -> awaitStatus(stage, witness, status -> status.hasNonNull("catching_up"));
            case HOLD ->
                awaitStatus(
                        stage,
                        witness,
                        status -> status.at("/migration/phase").asText().equals("held"));
            case COPY -> stage.recorder().awaitTheEndOfACopy(RARE_SECONDS);
        };
    }

    /** How long the fault may come after that. A commit takes only a few milliseconds. */
    int spreadMillis() {
        return this == COPY ? 30 : 150;
    }

    private static boolean awaitStatus(Stage stage, int witness, Predicate<JsonNode> condition) {
        return Pause.until(
                RARE_SECONDS,
                () -> stage.fleet().target().status(witness).filter(condition).isPresent());
    }
}
