package dev.shunt.cli.show;

import dev.shunt.change.Estimate;
import dev.shunt.change.Impact;
import dev.shunt.change.TableChange;
import dev.shunt.change.TableChange.Action;
import dev.shunt.change.Units;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** All that is known of one table or view in a plan, in phrases that every format shares. */
record PlanItem(TableChange change, Impact.Effect effect, Optional<Estimate.Table> estimate) {
    String name() {
        return change.name();
    }

    Action action() {
        return change.action();
    }

    String sign() {
        return switch (action()) {
            case CREATE -> "+";
            case ALTER -> "~";
            case DROP -> "-";
            case DOWNSTREAM -> ">";
        };
    }

    String changeClass() {
        return action() == Action.DROP ? "dropped" : Words.lower(change.changeClass());
    }

    List<String> diff() {
        return effect.diff();
    }

    String reason() {
        return change.reason();
    }

    Optional<String> obstacle() {
        return Optional.of(change.obstacle()).filter(text -> !text.isEmpty());
    }

    Optional<String> readsFrom() {
        return listed("", change.readsFrom());
    }

    Optional<String> cost() {
        return estimate.map(table -> Words.format(
                "%s, %s, up to %s of disk",
                Words.duration(table.seconds()), rowsOf(table), Units.size(table.diskBytes())));
    }

    /** A scan that several views share counts for the first of them, and a view below a patch takes only its changes. */
    private static String rowsOf(Estimate.Table table) {
        String written = Words.amount(table.rowsWritten());
        return table.rowsRead() == 0 && table.rowsWritten() > 0
                ? "no scan of its own, " + written + " rows written"
                : Words.amount(table.rowsRead()) + " rows read, " + written + " written";
    }

    String briefCost() {
        return estimate.map(table -> Words.duration(table.seconds()) + ", "
                        + Words.amount(table.rowsRead() + table.rowsWritten()) + " rows")
                .orElse("");
    }

    /** What its readers will see. */
    Optional<String> outcome() {
        if (action() == Action.CREATE || action() == Action.DROP) {
            return Optional.empty();
        }
        Impact.Columns columns = effect.columns();
        var parts = new ArrayList<String>();
        if (effect.otherRows()) {
            parts.add("may have other rows");
        }
        listed("new values in ", columns.changed()).ifPresent(parts::add);
        listed("gains ", columns.added()).ifPresent(parts::add);
        listed("loses ", columns.dropped()).ifPresent(parts::add);
        return Optional.of(parts.isEmpty() ? "the same rows and values" : String.join("; ", parts));
    }

    /** How a change above reaches it. */
    Optional<String> through() {
        return Stream.concat(
                        listed("", effect.through()).stream(), listed("the rows of ", effect.throughRowsOf()).stream())
                .reduce((columns, rows) -> columns + " and " + rows);
    }

    private static Optional<String> listed(String lead, List<?> names) {
        return names.isEmpty() ? Optional.empty() : Optional.of(lead + Words.some(names));
    }
}
