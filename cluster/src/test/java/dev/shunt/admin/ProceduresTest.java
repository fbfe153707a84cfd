package dev.shunt.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.security.Role;
import org.junit.jupiter.api.Test;

class ProceduresTest {
    @Test
    void anUnknownNameIsForAdmins() {
        assertThat(Procedures.roleFor("status")).isEqualTo(Role.READ);
        assertThat(Procedures.roleFor("tomorrows_command")).isEqualTo(Role.ADMIN);
    }
}
