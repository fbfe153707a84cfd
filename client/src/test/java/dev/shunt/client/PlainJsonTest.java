package dev.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Procedure;
import dev.shunt.admin.Procedures;
import dev.shunt.fuzz.Specimens;
import org.junit.jupiter.api.Test;

class PlainJsonTest {
    @Test
    void everyRequestAndReplyMeansWhatItDoesToTheMapper() {
        for (Procedure<?, ?> procedure : Procedures.all()) {
            for (Object request : Specimens.of(procedure.request())) {
                assertThat(Json.write(Json.read(PlainJson.write(request), procedure.request())))
                        .isEqualTo(Json.write(request));
            }
            for (Object reply : Specimens.of(procedure.reply())) {
                String json = Json.write(reply);
                assertThat(Json.write(PlainJson.read(json, procedure.reply()))).isEqualTo(json);
            }
        }
        assertThat(Specimens.of(MigrationApi.ApplyRequest.class)).isNotEmpty();
        assertThat(Specimens.of(MigrationApi.ApplyReply.class)).isNotEmpty();
    }

    @Test
    void aReplyThatIsCutShortIsNamed() {
        assertThatThrownBy(() -> PlainJson.read("{\"migrations\": [", MigrationApi.History.class))
                .hasMessageStartingWith("not a valid History");
    }
}
