package dev.shunt.coordinator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Declarations;
import dev.shunt.admin.Problem;
import dev.shunt.admin.SourceApi.MergeDeclarations;
import dev.shunt.admin.SourceSpec;
import dev.shunt.ledger.Ledger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The live source is in no migration of the history, as after a restore. */
class DeclarationMergeTest {
    private static final Map<String, String> TABLES = Map.of("a", "a", "b", "b");

    @Test
    void leavingItOrOneOfItsTablesOutIsRefused() {
        assertThat(refusalOf(Declarations.NONE, false)).contains("would remove source s");
        assertThat(refusalOf(source("one", Map.of("a", "a")), false)).contains("would replace source s");
    }

    @Test
    void anotherSettingIsAnEditUnlessTheFolderMayOnlyBeOutOfDate() {
        assertThat(refusalOf(source("other", TABLES), false)).isEmpty();
        assertThat(refusalOf(source("other", TABLES), true)).contains("would replace source s");
    }

    @Test
    void turningATopicToAnotherTableIsRefused() {
        assertThat(refusalOf(source("one", Map.of("a", "a", "c", "b")), false)).contains("would replace source s");
        assertThat(refusalOf(source("one", Map.of("a", "b", "b", "a")), false)).contains("would replace source s");
        assertThat(refusalOf(source("one", Map.of("a", "a", "b", "b", "c", "c")), false))
                .isEmpty();
    }

    private static String refusalOf(Declarations wanted, boolean baseIsUnknown) {
        var request = new MergeDeclarations(wanted, Optional.empty(), baseIsUnknown, List.of(), false, "ann");
        return new DeclarationMerge(new Ledger(null).state().journal(), source("one", TABLES), request)
                .result()
                .problem()
                .map(Problem::message)
                .orElse("");
    }

    private static Declarations source(String brokers, Map<String, String> tables) {
        var kafka = new SourceSpec.Kafka(
                brokers, SourceSpec.Format.JSON, Optional.empty(), Optional.empty(), Optional.empty());
        return new Declarations(
                Map.of("s", new SourceSpec(tables, Optional.empty(), Optional.empty(), Optional.of(kafka))), Map.of());
    }
}
