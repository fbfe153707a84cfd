package dev.shunt.algebra;

import java.util.List;
import java.util.Optional;

/** The names that a statement may use. */
public interface Schema {
    /** The columns of a table or view. */
    Optional<List<Field>> fields(String name);

    Optional<TableDefinition> table(String name);
}
