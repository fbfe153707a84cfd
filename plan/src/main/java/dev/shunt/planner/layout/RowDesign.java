package dev.shunt.planner.layout;

import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.RowKeys;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An index, a ranking or a check: a store that holds rows as they are fed. */
public final class RowDesign implements Design {
    /** The column of a stack's first call, which lies beyond all that could be fed. */
    public static final int FIRST_CALL = 1 << 20;

    /** {@code values} has one expression for each edge. */
    public record Column(Identity id, String view, List<Expression> values) {}

    private final Identity id;
    private final Store.Derived shape;
    private final String view;
    private final Rows input;
    private final List<Tap> taps;
    private final Optional<IndexedRows> indexed;
    private final int fixedWidth;
    private final List<Term> terms = new ArrayList<>();
    private final List<Column> columns = new ArrayList<>();
    private final List<WindowStack.Call> calls = new ArrayList<>();

    RowDesign(
            Identity id,
            Store.Derived shape,
            String view,
            Rows input,
            List<Tap> taps,
            List<Term> fixed,
            Optional<IndexedRows> indexed) {
        this.indexed = indexed;
        this.id = id;
        this.shape = shape;
        this.view = view;
        this.input = input;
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

    /** Whether rows that agree in some columns, if only as SQL compares them, are known to have the very same values in others. */
    public boolean decides(List<Integer> given, List<Integer> others) {
        List<Term> known = given.stream().map(terms::get).toList();
        Dependencies fixed = Dependencies.of(input.including(terms), known);
        return others.stream().map(terms::get).allMatch(fixed::determines)
                || RowKeys.of(input)
                        .filter(key -> key.stream().allMatch(term -> known.contains(term) || fixed.determines(term)))
                        .isPresent();
    }

    /** Its columns, with the keys of its rows right after the fixed ones. A column that is added later is then decided by the first few. */
    public List<Integer> keysFirst() {
        Set<Term> keys = input.instances().stream()
                .flatMap(instance -> instance.key().stream().flatMap(List::stream))
                .flatMap(leaf -> input.classOf(leaf).stream())
                .collect(Collectors.toSet());
        return IntStream.range(0, terms.size())
                .boxed()
                .sorted(Comparator.comparing(column -> column >= fixedWidth && !keys.contains(terms.get(column))))
                .toList();
    }

    /** Those of a stack. Their expressions read this design's {@link Port}s. */
    public List<WindowStack.Call> calls() {
        return List.copyOf(calls);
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

    boolean isSortedBy(Term term) {
        return columns.subList(0, fixedWidth).stream().anyMatch(column -> column.id.equals(term.id()));
    }

    /** The result of a call of its stack. */
    Expression compute(List<Expression> within, int peerKeys, WindowCall function) {
        var wanted = new WindowStack.Call(FIRST_CALL + calls.size(), within, peerKeys, function);
        Optional<WindowStack.Call> known = new WindowStack(calls).find(wanted);
        if (known.isEmpty()) {
            calls.add(wanted);
        }
        return new Port(Port.LEFT, known.orElse(wanted).column()).read(function.type());
    }

    private void add(Term term, String reader) {
        columns.add(new Column(
                term.id(), reader, taps.stream().map(tap -> tap.read(term)).toList()));
        terms.add(term);
    }
}
