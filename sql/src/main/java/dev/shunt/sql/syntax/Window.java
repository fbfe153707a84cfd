package dev.shunt.sql.syntax;

import java.util.List;
import java.util.Optional;

/** {@code base} is the named window that this one extends. */
public record Window(Optional<Name> base, List<Expr> partition, List<Ordering> order) {}
