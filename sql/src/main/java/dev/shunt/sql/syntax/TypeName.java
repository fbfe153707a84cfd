package dev.shunt.sql.syntax;

import java.util.List;

/** {@code name} is the one in PostgreSQL's catalog, such as int4 for INTEGER. */
public record TypeName(int offset, String name, List<Integer> modifiers) {}
