package dev.shunt.algebra;

import dev.shunt.value.Type;

/** A column as a client sees it. */
public record Field(String name, Type type) {}
