package dev.shunt.differential;

import static java.util.stream.Collectors.joining;

import dev.shunt.differential.model.Dice;
import dev.shunt.differential.model.Edit;
import dev.shunt.differential.model.Schema;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Edits that are applied together. A revert lists none. */
record Change(List<Edit> edits, Schema before, Schema after) {
    /** The oracle must hold the graph that is to be changed. */
    static Change draw(Dice dice, Oracle oracle, Schema before) throws SQLException {
        var edits = new ArrayList<Edit>();
        Schema after = before;
        for (int wanted = dice.oneOf(1, 1, 1, 1, 2, 3); edits.size() < wanted; ) {
            Edit edit = dice.pick(Edit.all());
            Optional<Schema> edited = edit.apply(dice, after);
            if (edited.isPresent() && !edited.get().views().isEmpty() && oracle.accepts(edited.get())) {
                edits.add(edit);
                after = edited.get();
            }
        }
        return new Change(edits, before, after);
    }

    /** The way back, if the rows of the base tables can go it. */
    Optional<Change> reverted() {
        return Optional.of(new Change(List.of(), /* before= */ after, /* after= */ before))
                .filter(_ -> before.tables().equals(after.tables()));
    }

    @Override
    public String toString() {
        return edits + "\n" + only(before, after, "- ") + only(after, before, "+ ");
    }

    private static String only(Schema in, Schema notIn, String mark) {
        return in.statements().stream()
                .filter(statement -> !notIn.statements().contains(statement))
                .map(statement -> mark + statement + "\n")
                .collect(joining());
    }
}
