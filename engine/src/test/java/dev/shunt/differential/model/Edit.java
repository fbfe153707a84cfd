package dev.shunt.differential.model;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** One kind of change to a graph. It may break a reader of the view, which PostgreSQL is asked to tell. */
public sealed interface Edit permits HarmlessEdit, JoinEdit, RefitEdit, RuleEdit, TableEdit, TrapEdit {
    /**
     * The system property {@code fuzz.edits}, a pattern for their names, spends a run on some of them. It must match one
     * that fits any graph, such as ADD_VIEW, or drawing may not end.
     */
    static List<Edit> all() {
        return Stream.of(
                        HarmlessEdit.values(),
                        JoinEdit.values(),
                        RuleEdit.values(),
                        TableEdit.values(),
                        TrapEdit.values())
                .<Edit>flatMap(Arrays::stream)
                .filter(edit -> edit.name().matches(System.getProperty("fuzz.edits", ".*")))
                .toList();
    }

    String name();

    Optional<Schema> applyAt(Site site);

    /** Makes the change to one of the views where it fits. */
    default Optional<Schema> apply(Dice dice, Schema schema) {
        for (View view : dice.shuffled(schema.views())) {
            Optional<Schema> edited = applyAt(
                            new Site(dice, schema, schema.views().indexOf(view)))
                    .filter(result -> !result.statements().equals(schema.statements()));
            if (edited.isPresent()) {
                return edited;
            }
        }
        return Optional.empty();
    }
}
