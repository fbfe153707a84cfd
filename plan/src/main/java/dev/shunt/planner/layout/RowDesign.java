package dev.shunt.planner.layout;

import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** An index, a ranking or a check: a store that holds rows as they are fed. */
public final class RowDesign implements Design {
    /** {@code values} has one expression for each edge. */
    public record Column(Identity id, String view, List<Expression> values) {}

    private final Identity id;
    private final Store.Derived shape;
    private final String view;
    private final List<Tap> taps;
    private final Optional<IndexedRows> indexed;
    private final int fixedWidth;
    private final List<Column> columns = new ArrayList<>();

    RowDesign(
            Identity id,
            Store.Derived shape,
            String view,
            List<Tap> taps,
            List<Term> fixed,
            Optional<IndexedRows> indexed) {
        this.indexed = indexed;
        this.id = id;
        this.shape = shape;
        this.view = view;
        this.taps = taps;
        this.fixedWidth = fixed.size();
        fixed.forEach(term -> add(term, view));
    }

    @Override
    public Identity id() {
        return id;
    }

    @Override
    public Store.Derived shape() {
        return shape;
    }

    @Override
    public String view() {
        return view;
    }

    /** The leading columns, by which rows are found and ordered. The others may be in any order. */
    public int fixedWidth() {
        return fixedWidth;
    }

    public List<Column> columns() {
        return List.copyOf(columns);
    }

    public List<Identity> columnIds() {
        return columns.stream().map(Column::id).toList();
    }

    /** Present for an index. */
    public Optional<IndexedRows> indexed() {
        return indexed;
    }

    @Override
    public List<Input> inputs() {
        return taps.stream().map(Tap::input).toList();
    }

    public List<Edge> edges() {
        return IntStream.range(0, taps.size())
                .mapToObj(tap -> taps.get(tap)
                        .edge(List.of())
                        .withColumns(columns.stream()
                                .map(column -> column.values.get(tap))
                                .toList()))
                .toList();
    }

    Expression read(Term term, String reader) {
        if (term instanceof Term.Literal literal) {
            return literal.constant();
        }
        int position = 0;
        while (position < columns.size() && !columns.get(position).id.equals(term.id())) {
            position++;
        }
        if (position == columns.size()) {
            add(term, reader);
        }
        return new Port(Port.LEFT, position).read(term.type());
    }

    private void add(Term term, String reader) {
        columns.add(new Column(
                term.id(), reader, taps.stream().map(tap -> tap.read(term)).toList()));
    }
}
