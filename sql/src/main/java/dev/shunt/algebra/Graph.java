package dev.shunt.algebra;

import java.util.List;

/** A checked set of definitions. Each view comes after those that it reads. */
public record Graph(List<TableDefinition> tables, List<ViewDefinition> views, List<Renaming> renamings) {}
