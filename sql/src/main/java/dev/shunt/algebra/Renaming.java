package dev.shunt.algebra;

import java.util.Optional;

/** A definition's word that a base table, or if {@code column} is present that column of it, once had another name. */
public record Renaming(String table, Optional<String> column, String formerName) {}
