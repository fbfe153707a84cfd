package dev.shunt.security;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** What a user may do, whatever the graph grants. Each role includes those before it. */
public enum Role {
    /** Only what the graph grants. */
    NONE,
    READ,
    WRITE,
    MIGRATE,
    ADMIN;

    public static Optional<Role> named(String name) {
        return Arrays.stream(values())
                .filter(role -> role.sqlName().equals(name))
                .findAny();
    }

    public boolean includes(Role other) {
        return compareTo(other) >= 0;
    }

    public String sqlName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
