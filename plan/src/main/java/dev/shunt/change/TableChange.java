package dev.shunt.change;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * One line of a plan.
 *
 * @param reason why the class is safe
 * @param obstacle why the next cheaper class is not; empty for metadata
 * @param readsFrom the tables and views whose stored rows are scanned for it
 */
public record TableChange(
        String name,
        Action action,
        @JsonProperty("class") ChangeClass changeClass,
        String reason,
        String obstacle,
        List<String> readsFrom) {
    public enum Action {
        CREATE,
        ALTER,
        DROP,
        DOWNSTREAM
    }
}
