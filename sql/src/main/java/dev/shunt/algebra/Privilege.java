package dev.shunt.algebra;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What a grant lets its grantees do with a table or view. */
public enum Privilege {
    SELECT,
    INSERT,
    UPDATE,
    DELETE;

    public static Optional<Privilege> named(String name) {
        return Stream.of(values())
                .filter(privilege -> privilege.name().equalsIgnoreCase(name))
                .findAny();
    }

    public String sqlName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
