package dev.shunt.inspect;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.database.Snapshot;
import dev.shunt.database.Standing;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Request;
import dev.shunt.inspect.Inspection.RowCounts;
import dev.shunt.inspect.Inspection.Verdict;
import dev.shunt.query.QueryRunner;
import dev.shunt.value.Lists;
import dev.shunt.value.RowCursor;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Compares a view with its definition over the tables and views that it names. If every view passes, then each equals
 * its definition over the base tables, and damage is blamed on the view that has it and not on those below.
 */
public record Verifier(QueryRunner runner, Snapshot snapshot) {
    public Finding verify(ViewDefinition view, Request request) {
        Relation query = Definitions.atTimeOf(snapshot, view.query());
        List<String> read = Lists.concatenate(List.of(view.name()), Definitions.inputs(query));
        Supplier<Finding> comparison =
                () -> compare(new ViewDefinition(view.name(), view.fields(), query, view.sql()), request);
        Optional<Standing.Objection> objection = Standing.objectionTo(read, snapshot);
        if (objection.isEmpty()) {
            return comparison.get();
        }
        // A view that differs from its own tables is wrong, whatever those lack.
        return Optional.of(comparison)
                .filter(_ ->
                        read.stream().allMatch(name -> Standing.ofStores(name, snapshot) instanceof Standing.Current))
                .map(Supplier::get)
                .filter(found -> found.verdict() == Verdict.DIFFERENT)
                .orElseGet(() -> finding(
                        view, Verdict.UNDECIDED, RowCounts.NONE, objection.get().why()));
    }

    private Finding compare(ViewDefinition view, Request request) {
        var stored = new Relation.Scan(view.name(), view.query().types());
        RowCounts rows = new RowComparison(runner, snapshot, view.query(), stored)
                .run(request, view.fields().stream().map(Field::name).toList());
        if (!rows.differs()) {
            return finding(view, Verdict.SAME, rows, "");
        }
        if (Definitions.ties(view.query()).anyMatch(this::hasRows)) {
            return finding(
                    view,
                    Verdict.UNDECIDED,
                    rows,
                    "its ORDER BY has ties, so both answers may be right; end the order with a key");
        }
        return Definitions.choicesAmongEqualValues(view.query()).anyMatch(this::hasRows)
                ? finding(
                        view,
                        Verdict.UNDECIDED,
                        rows,
                        "it picks one of some equal values that look different, such as 1.0 and 1.00, so both answers may be right")
                : finding(view, Verdict.DIFFERENT, rows, "");
    }

    private boolean hasRows(Relation query) {
        try (RowCursor rows = runner.run(query, List.of(), snapshot)) {
            return rows.next() != null;
        }
    }

    private Finding finding(ViewDefinition view, Verdict verdict, RowCounts rows, String note) {
        return new Finding(view.name(), verdict, snapshot.point().position(), rows, note);
    }
}
