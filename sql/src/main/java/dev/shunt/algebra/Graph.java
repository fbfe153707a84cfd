package dev.shunt.algebra;

import java.util.List;

/** A checked set of definitions. Each view comes after those that it reads. */
public record Graph(
        List<TableDefinition> tables, List<ViewDefinition> views, List<Renaming> renamings, List<Grant> grants) {
    /** The views that a statement can name, which indexes are not. */
    public List<ViewDefinition> readableViews() {
        return views.stream().filter(view -> view.index().isEmpty()).toList();
    }
}
