package dev.shunt.cli.change;

import dev.shunt.client.Unreachable;
import java.util.Objects;
import java.util.function.Supplier;

/** What a command does once a migration has begun. Whatever fails then, no exit may say that nothing has changed. */
final class Aftermath {
    private Aftermath() {}

    static <T> T of(long migration, Supplier<T> rest) {
        try {
            return rest.get();
        } catch (RuntimeException failure) {
            throw new Unreachable("%s%nMigration %d may have gone live. To find out, run shunt wait %<d."
                    .formatted(Objects.requireNonNullElse(failure.getMessage(), failure.toString()), migration));
        }
    }
}
