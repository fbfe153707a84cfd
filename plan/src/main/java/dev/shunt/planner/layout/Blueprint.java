package dev.shunt.planner.layout;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.expression.Expression;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.normalize.NormalRelation;
import dev.shunt.planner.normalize.NormalView.Hazard;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;

/** Collects the stores that views need, each once. Edges name base tables by their ids and designs by placeholders. */
public final class Blueprint {
    /** Tells what is stored already, which it would be a waste to lay out anew. */
    public interface Precedent {
        Optional<GroupKey> keyOf(Atom.Group group);

        boolean holds(Identity index, Collection<Term.Leaf> columns);
    }

    private final Precedent precedent;
    private final Set<String> viewsWithOtherRows;
    private final Map<Identity, Design> designs = new LinkedHashMap<>();
    private final Map<Identity, List<Tap>> taps = new HashMap<>();
    private int placeholders;
    private String currentView = "";

    public Blueprint(Precedent precedent, Set<String> viewsWithOtherRows) {
        this.viewsWithOtherRows = viewsWithOtherRows;
        this.precedent = precedent;
    }

    public List<Design> designs() {
        return List.copyOf(designs.values());
    }

    /** The edges whose sum is the block. State that is not yet designed is put down to the view. */
    public List<Edge> read(String view, NormalRelation block) {
        currentView = view;
        return taps(block.rows()).stream().map(tap -> tap.edge(block.columns())).toList();
    }

    /** The check that holds the rows for which the hazard comes true, each with its key and the values at fault. */
    public StoreId watch(String view, Hazard hazard) {
        currentView = view;
        Term failure = hazard.failure();
        Identity id = Identity.of("check").and(hazard.rows().id()).and(failure.id());
        RowDesign check = design(id, RowDesign.class, () -> {
            List<Term> fails = List.of(Terms.present(failure));
            List<Tap> failing =
                    taps(hazard.rows()).stream().map(tap -> tap.where(fails)).toList();
            return new RowDesign(
                    id, new Store.Check(placeholder(), List.of(), Optional.empty()), view, failing, List.of(failure));
        });
        if (hazard.rows().instances().size() == 1) {
            Dependencies.keyOf(hazard.rows()).orElse(List.of()).forEach(key -> check.read(key, view));
        }
        Terms.leaves(failure).forEach(leaf -> check.read(leaf, view));
        return check.shape().id();
    }

    String currentView() {
        return currentView;
    }

    /** One or more ways to read that add up to the rows. */
    List<Tap> taps(Rows rows) {
        List<Tap> found = taps.get(rows.id());
        if (found == null) {
            found = rows.instances().size() > 1 || rows.instances().stream().anyMatch(Instance::isAttachment)
                    ? JoinOrder.lastJoin(rows).taps(this)
                    : unfiltered(rows).stream()
                            .map(tap -> tap.where(rows.conjuncts()))
                            .toList();
            taps.put(rows.id(), found);
        }
        return found;
    }

    GroupDesign groups(Atom.Group group) {
        return design(group.id(), GroupDesign.class, () -> {
            GroupKey key = precedent.keyOf(group).orElseGet(() -> GroupKey.choose(group.keys()));
            return new GroupDesign(this, group, key, placeholder());
        });
    }

    RowDesign index(Rows rows, List<Term> key, int partitionWidth) {
        Identity id = indexId(rows, key, partitionWidth);
        return design(id, RowDesign.class, () -> {
            var shape = new Store.Index(placeholder(), key.size(), partitionWidth, List.of(), Optional.empty());
            return new RowDesign(id, shape, currentView, taps(rows), key);
        });
    }

    /**
     * The conditions to test on reading, because an index without them is stored already. So the parts of a view that
     * is split by a predicate share its indexes. A view whose own filter has narrowed gets a smaller index instead, as
     * nothing may need the other rows any more.
     */
    List<Term> conditionsLeftOutOfIndex(Rows rows, List<Term> key, int partitionWidth) {
        if (viewsWithOtherRows.contains(currentView)
                || precedent.holds(indexId(rows, key, partitionWidth), List.of())) {
            return List.of();
        }
        return rows.filters().stream()
                .filter(filter ->
                        precedent.holds(indexId(rows.without(filter), key, partitionWidth), Terms.leaves(filter)))
                .findFirst()
                .orElse(List.of());
    }

    private static Identity indexId(Rows rows, List<Term> key, int partitionWidth) {
        return Identity.of("index").and(rows.id()).andInOrder(key).and(partitionWidth);
    }

    private List<Tap> unfiltered(Rows rows) {
        if (rows.instances().isEmpty()) {
            return List.of(unit());
        }
        return switch (rows.instances().getFirst().atom()) {
            case Atom.Table table -> List.of(new Tap(new Input.Scan(table.store()), StoredColumns::slot));
            case Atom.Group group -> {
                GroupDesign design = groups(group);
                yield List.of(new Tap(new Input.Scan(design.shape().id()), leaf -> design.read(leaf.attribute())));
            }
            case Atom.Union union -> branches(union);
            case Atom.Ranked ranked -> List.of(passing(ranking(ranked)));
            case Atom.Sealed sealed ->
                List.of(passing(index(
                        sealed.input(), sealed.storedBy(), sealed.storedBy().size())));
            case Atom.Full full ->
                new BinaryJoin(
                                JoinKind.FULL,
                                Operand.within(
                                        full.left(),
                                        Attribute.Passed.Side.LEFT,
                                        rows.instances().getFirst()),
                                Operand.within(
                                        full.right(),
                                        Attribute.Passed.Side.RIGHT,
                                        rows.instances().getFirst()),
                                List.of(),
                                full.condition(),
                                List.of())
                        .taps(this);
            case Atom.Attachment _, Atom.Self _ -> throw new IllegalArgumentException("it has no rows of its own");
        };
    }

    private static Tap unit() {
        return new Tap(new Input.Unit(), leaf -> new Expression.Constant(null, leaf.type()));
    }

    private List<Tap> branches(Atom.Union union) {
        var branches = new ArrayList<Tap>();
        for (int i = 0; i < union.branches().size(); i++) {
            int position = i;
            Atom.Union.Branch branch = union.branches().get(position);
            for (Tap tap : taps(branch.rows())) {
                Expression copies = branch.copies().equals(Terms.ONE) ? tap.copies() : tap.read(branch.copies());
                branches.add(new Tap(
                        tap.input(),
                        tap.filter(),
                        copies,
                        leaf -> tap.read(
                                ((Attribute.Choice) leaf.attribute()).terms().get(position))));
            }
        }
        return branches.isEmpty() ? List.of(unit().where(List.of(Terms.FALSE))) : branches;
    }

    private Tap passing(RowDesign design) {
        return new Tap(
                new Input.Scan(design.shape().id()),
                leaf -> leaf.attribute() instanceof Attribute.Passed passed
                        ? design.read(passed.term(), currentView)
                        : new Port(Port.LEFT, Port.EXTRA).read(Type.BIGINT));
    }

    private RowDesign ranking(Atom.Ranked ranked) {
        Identity id = ranked.id();
        return design(id, RowDesign.class, () -> {
            var fixed = new ArrayList<>(ranked.partition());
            var order = new ArrayList<SortKey>();
            for (Atom.Ranked.Order key : ranked.order()) {
                order.add(new SortKey(
                        new Expression.Column(fixed.size(), key.value().type()), key.descending(), key.nullsFirst()));
                fixed.add(key.value());
            }
            var shape = new Store.Ranking(
                    placeholder(),
                    ranked.partition().size(),
                    ranked.kind(),
                    order,
                    OptionalLong.empty(),
                    List.of(),
                    Optional.empty());
            return new RowDesign(id, shape, currentView, taps(ranked.input()), fixed);
        });
    }

    private <D extends Design> D design(Identity id, Class<D> type, Supplier<D> create) {
        Design design = designs.get(id);
        if (design == null) {
            design = create.get();
            designs.put(id, design);
        }
        return type.cast(design);
    }

    /** Negative, so that none is the id of a table. */
    private StoreId placeholder() {
        return new StoreId(--placeholders);
    }
}
