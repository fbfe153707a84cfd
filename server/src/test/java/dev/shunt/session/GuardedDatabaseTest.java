package dev.shunt.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.admin.Initiator;
import dev.shunt.admin.Json;
import dev.shunt.admin.MigrationApi;
import dev.shunt.change.PlanOptions;
import dev.shunt.pgwire.ServerRig;
import dev.shunt.security.Logins;
import dev.shunt.security.Role;
import dev.shunt.security.UserChange;
import dev.shunt.security.Users;
import dev.shunt.security.scram.ScramVerifier;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class GuardedDatabaseTest {
    @Test
    void onlyAnAdminsMigrationCanPassForARestores() {
        assertThat(apply(Role.MIGRATE, "deploy-7")).contains("deploy-7");
        assertThat(apply(Role.ADMIN, Initiator.RESTORE.token("7"))).contains("restore-7");
        assertThatThrownBy(() -> apply(Role.MIGRATE, Initiator.RESTORE.token("7")))
                .hasMessageContaining("needs the role admin");
    }

    private static String apply(Role role, String token) {
        Users users = Users.AT_FIRST.after(
                new UserChange(UserChange.Kind.CREATE, "ana", Optional.of(role), Optional.of(ScramVerifier.of("x"))));
        var database = new GuardedDatabase(
                new FakeDatabase(ServerRig.TABLES),
                new Logins(_ -> users, Optional.empty())
                        .check("ana", _ -> true, "here")
                        .orElseThrow());
        var plan = new MigrationApi.PlanRequest(List.of(), new PlanOptions(false, false, false, Optional.empty()));
        return database.administer(
                MigrationApi.APPLY.name(), Json.write(MigrationApi.ApplyRequest.of(plan, token, "ana")));
    }
}
