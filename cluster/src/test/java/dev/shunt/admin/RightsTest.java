package dev.shunt.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.security.Role;
import java.lang.reflect.Field;
import org.junit.jupiter.api.Test;

class RightsTest {
    @Test
    void everyCommandSaysWhichRoleItNeeds() {
        assertThat(Protocol.class.getFields())
                .filteredOn(field -> field.getType() == String.class && !field.isAnnotationPresent(Needs.class))
                .extracting(Field::getName)
                .as("commands in Protocol without @Needs(Role...)")
                .isEmpty();
    }

    @Test
    void aCommandThatSaysNothingIsForAdmins() {
        assertThat(Rights.neededFor(Protocol.STATUS)).isEqualTo(Role.READ);
        assertThat(Rights.neededFor("tomorrows_command")).isEqualTo(Role.ADMIN);
    }
}
