package dev.shunt.admin;

import dev.shunt.security.Role;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** What each command {@link Needs}. */
public final class Rights {
    private static final Map<String, Role> BY_COMMAND = Arrays.stream(Protocol.class.getFields())
            .filter(field -> field.isAnnotationPresent(Needs.class))
            .collect(Collectors.toUnmodifiableMap(
                    Rights::commandOf, field -> field.getAnnotation(Needs.class).value()));

    private Rights() {}

    public static Role neededFor(String command) {
        return BY_COMMAND.getOrDefault(command, Role.ADMIN);
    }

    private static String commandOf(Field constant) {
        try {
            return (String) constant.get(null);
        } catch (IllegalAccessException e) {
            throw new LinkageError("An interface's constants are public", e);
        }
    }
}
