package dev.shunt.algebra;

import java.util.List;
import java.util.Optional;

/** The names that a statement may use. */
public interface Schema {
    /** The columns of a table or view. */
    Optional<List<Field>> fields(String name);

    Optional<TableDefinition> table(String name);

    /** What a name without a schema stands for. If that is nothing, it gives a name that does not exist. */
    default String resolve(String bareName) {
        return bareName;
    }

    /** Fails if a connection has no such setting. */
    default void requireSetting(String name) {}

    /** The schemas in which bare names are looked for, of those that exist. */
    default List<String> currentSchemas() {
        return List.of("public");
    }

    /** What the catalogs know the relation with this bare name by. */
    default long oidOf(String bareName) {
        return 0;
    }
}
