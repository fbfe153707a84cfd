package dev.shunt.planner.layout;

import dev.shunt.algebra.JoinKind;
import dev.shunt.algebra.SortKey;
import dev.shunt.algebra.WindowCall;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.WindowCalls;
import dev.shunt.dataflow.WindowStack;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Function;
import dev.shunt.expression.logic.Prover;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Dependencies;
import dev.shunt.planner.form.Identity;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.planner.form.Terms;
import dev.shunt.planner.form.WindowLayer;
import dev.shunt.planner.normalize.NormalRelation;
import dev.shunt.planner.normalize.NormalView.Hazard;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.ForeignKey;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Collects the stores that views need, each once. Edges name base tables by their ids and designs by placeholders. */
public final class Blueprint implements LayoutContext {
    private static final int MOST_ATTEMPTS_TO_SHARE = 3;

    private final Precedent precedent;
    private final LookupPolicy policy;
    private final Hindsight hindsight;
    private final int attempt;
    private final Map<Identity, JoinOrder> orders;
    /** Equal groups have one store, in whatever order each lists its keys. Every join must go by that store's order. */
    private final Map<Identity, GroupKey> groupKeys;

    private final Map<String, ViewChange> changes;
    private final Predicate<String> reached;
    private final JoinLayout joins;
    private final SnowflakeSearch snowflakes;

    private final Map<StoreId, Design> designs = new LinkedHashMap<>();
    /** All but the indexes, of which several may have the same rows. */
    private final Map<Identity, Design> byIdentity = new HashMap<>();

    private final Map<Identity, List<Tap>> taps = new HashMap<>();
    private final Set<Instance> shownJoined = new HashSet<>();
    /** The groups of which a view shows a percentile. */
    private final Set<Identity> withPercentiles = new HashSet<>();

    private final TermTracer tracer = new TermTracer();
    private int placeholders;
    private String currentView = "";

    /** Those of the current view. Null until they are asked for. */
    private LiveOrders liveOrders;

    /** @param reached the views that are to be laid out. The groups and rankings of all others {@linkplain Design#stands stand} */
    public Blueprint(
            Precedent precedent, Map<String, ViewChange> changes, LookupPolicy policy, Predicate<String> reached) {
        this(precedent, policy, changes, reached, Hindsight.NONE, 1, new HashMap<>(), new HashMap<>(), new HashMap<>());
    }

    private Blueprint(
            Precedent precedent,
            LookupPolicy policy,
            Map<String, ViewChange> changes,
            Predicate<String> reached,
            Hindsight hindsight,
            int attempt,
            Map<Identity, JoinOrder> orders,
            Map<Identity, GroupKey> groupKeys,
            Map<Identity, Optional<Snowflake>> found) {
        this.groupKeys = groupKeys;
        this.policy = policy;
        this.snowflakes = new SnowflakeSearch(this, policy, precedent, this::currentView, found);
        this.orders = orders;
        this.changes = changes;
        this.reached = reached;
        this.precedent = precedent;
        this.hindsight = hindsight;
        this.attempt = attempt;
        this.joins = new JoinLayout(this, hindsight, orders);
    }

    /** Once all views are laid out: an empty blueprint in which to lay them out again, if this one cannot stand or can be bettered. */
    public Optional<Blueprint> nextAttempt() {
        if (hindsight.allowsSpareLookups() && hasCycle()) {
            return Optional.of(with(new Hindsight(
                    false, hindsight.laterIndexes(), hindsight.firstStages(), hindsight.factGroupings())));
        }
        Map<Identity, Atom.Group> firstStages = firstStages();
        List<IndexedRows> late = attempt < MOST_ATTEMPTS_TO_SHARE ? joins.lateIndexes() : List.of();
        Map<Identity, FactGrouping> factGroupings =
                hindsight.factGroupings().isEmpty() ? factGroupings(firstStages) : hindsight.factGroupings();
        return late.isEmpty()
                        && firstStages.size() == hindsight.firstStages().size()
                        && factGroupings.size() == hindsight.factGroupings().size()
                ? Optional.empty()
                : Optional.of(with(new Hindsight(
                        hindsight.allowsSpareLookups(),
                        Lists.concatenate(hindsight.laterIndexes(), late),
                        firstStages,
                        factGroupings)));
    }

    /** The groups behind a DISTINCT follow those that count them: by themselves they could not tell which index is needed anyway. */
    private Map<Identity, FactGrouping> factGroupings(Map<Identity, Atom.Group> firstStages) {
        List<GroupDesign> all = designs.values().stream()
                .filter(GroupDesign.class::isInstance)
                .map(GroupDesign.class::cast)
                .toList();
        var excluded = new HashSet<>(firstStages.keySet());
        all.stream()
                .flatMap(groups -> groups.columns().stream())
                .flatMap(column -> column.cell().levels().stream())
                .forEach(level -> excluded.add(level.id()));
        var found = new HashMap<Identity, FactGrouping>();
        for (GroupDesign groups : all) {
            if (policy.allowsOtherFeeds() && !groups.stands() && !excluded.contains(groups.id())) {
                FactGrouping.of(groups, this, precedent)
                        .ifPresent(grouping -> found.putAll(grouping.withLevels(groups)));
            }
        }
        return found;
    }

    private Map<Identity, Atom.Group> firstStages() {
        var found = new HashMap<>(hindsight.firstStages());
        for (Design design : designs.values()) {
            if (design instanceof GroupDesign groups && !groups.hasFirstStage()) {
                TwoStageGroups.firstStageFor(groups, precedent).ifPresent(first -> found.put(groups.id(), first));
            }
        }
        return found;
    }

    private Blueprint with(Hindsight learnt) {
        return new Blueprint(
                precedent, policy, changes, reached, learnt, attempt + 1, orders, groupKeys, snowflakes.found());
    }

    /** An empty blueprint for more views, which repeats none of this one's searches. */
    public Blueprint reaching(Predicate<String> views) {
        // Facts are grouped by one decision for all that is laid out.
        var learnt = new Hindsight(
                hindsight.allowsSpareLookups(), hindsight.laterIndexes(), hindsight.firstStages(), Map.of());
        return new Blueprint(precedent, policy, changes, views, learnt, 1, orders, groupKeys, snowflakes.found());
    }

    boolean stands(Identity store) {
        return precedent.ownerOf(store).filter(reached.negate()).isPresent();
    }

    public List<Design> designs() {
        return List.copyOf(designs.values());
    }

    /** Whether groups are fed from a join that looks them up, however indirectly. Only a spare lookup can cause that. */
    private boolean hasCycle() {
        var finished = new HashSet<StoreId>();
        return designs.keySet().stream().anyMatch(store -> leadsToCycle(store, new HashSet<>(), finished));
    }

    private boolean leadsToCycle(StoreId store, Set<StoreId> entered, Set<StoreId> finished) {
        if (!designs.containsKey(store) || finished.contains(store)) {
            return false;
        }
        boolean found = !entered.add(store)
                || designs.get(store).inputs().stream()
                        .flatMap(input -> input.stores().stream())
                        .anyMatch(input -> leadsToCycle(input, entered, finished));
        finished.add(store);
        return found;
    }

    /** The edges whose sum is the block. State that is not yet designed is put down to the view. */
    public List<Edge> read(String view, NormalRelation block) {
        turnTo(view);
        noteShown(block.rows());
        Terms.leaves(block.columns()).stream()
                .filter(leaf -> leaf.attribute() instanceof Attribute.Measure measure
                        && measure.percentile().isPresent())
                .forEach(leaf -> withPercentiles.add(leaf.instance().atom().id()));
        return taps(block.rows(), block.columns()).stream()
                .map(tap -> tap.edge(block.columns()))
                .toList();
    }

    /** The check that holds the rows for which the hazard comes true, each with its key and the values at fault. */
    public StoreId watch(String view, Hazard hazard) {
        turnTo(view);
        noteShown(hazard.rows());
        Term failure = hazard.failure();
        Identity id = hazard.checkId();
        RowDesign check = design(id, RowDesign.class, () -> {
            List<Tap> failing = failing(hazard.rows(), failure);
            return new RowDesign(
                    id,
                    new Store.Check(placeholder(), List.of(), Optional.empty()),
                    view,
                    hazard.rows(),
                    failing,
                    List.of(failure),
                    Optional.empty());
        });
        List<? extends Term> key = hazard.rows().instances().size() == 1 || hazard.isCarried()
                ? Dependencies.keyOf(hazard.rows()).orElse(List.of())
                : List.of();
        key.forEach(part -> check.read(part, view));
        // The error that a subquery carries has the values at fault in its text.
        if (!hazard.isCarried() || key.isEmpty()) {
            Terms.leaves(failure).forEach(leaf -> check.read(leaf, view));
        }
        return check.shape().id();
    }

    private List<Tap> failing(Rows rows, Term failure) {
        List<Term> sides = joins.seeksFor(currentView) && JoinOrder.isJoin(rows) ? FailingSides.of(failure) : List.of();
        var fails = new ArrayList<>(List.of(Terms.present(failure)));
        if (sides.isEmpty()) {
            return taps(rows, List.of(failure)).stream()
                    .map(tap -> tap.where(fails))
                    .toList();
        }
        var failing = new ArrayList<Tap>();
        for (Term side : sides) {
            taps(rows.where(Lists.concatenate(rows.conditions(), List.of(side))), List.of(failure))
                    .forEach(tap -> failing.add(tap.where(List.copyOf(fails))));
            // A pair of which both sides fail counts once.
            fails.add(Terms.test(Function.NOT, side));
        }
        return failing;
    }

    private void noteShown(Rows rows) {
        if (JoinOrder.isJoin(rows)) {
            shownJoined.addAll(rows.instances());
        }
    }

    /** Whether a view or a check has joined rows of the instance, and not only groups of them. */
    boolean showsJoined(Instance instance) {
        return shownJoined.contains(instance);
    }

    String currentView() {
        return currentView;
    }

    JoinLayout joins() {
        return joins;
    }

    LiveIndexes liveIndexes() {
        return new LiveIndexes(precedent, currentView, changes.getOrDefault(currentView, ViewChange.NONE));
    }

    /**
     * One or more ways to read that add up to the rows.
     *
     * @param columns what is known to be read, which guides the choice. The taps can give any other column too
     */
    List<Tap> taps(Rows rows, List<Term> columns) {
        List<Term> leaves = List.copyOf(Terms.leaves(columns));
        Identity id = rows.id().andInAnyOrder(leaves);
        List<Tap> found = taps.get(id);
        if (found == null) {
            found = JoinOrder.isJoin(rows) ? joined(rows, leaves) : filtered(rows, leaves);
            taps.put(id, found);
        }
        return found;
    }

    private List<Tap> filtered(Rows rows, List<Term> leaves) {
        Optional<TwoStageTop> top = TwoStageTop.of(rows).filter(stages -> !staysInOneStage(rows, stages));
        if (top.isPresent()) {
            return restated(top.get().rows(), top.get().restate(), leaves);
        }
        List<Tap> found = unfiltered(rows, Lists.concatenate(leaves, rows.conjuncts())).stream()
                .map(tap -> tap.where(rows.conjuncts()))
                .toList();
        // The filter may need the side that the second half of a full join lacks.
        boolean needsOneHalf = rows.soleAtom().orElse(null) instanceof Atom.Full
                && found.size() == 2
                && Prover.implies(found.getLast().filter(), Expression.FALSE);
        return needsOneHalf ? List.of(found.getFirst()) : found;
    }

    /** A ranking of all the rows is used if it is live, or if only such a one could be patched. */
    private boolean staysInOneStage(Rows rows, TwoStageTop stages) {
        Identity whole = rows.soleAtom().orElseThrow().id();
        return precedent.holds(whole)
                || (precedent.hasRankingLike(whole)
                        && !precedent.hasRankingLike(
                                stages.rows().soleAtom().orElseThrow().id()));
    }

    /** Reads some rows from others, which are the same in other words. */
    private List<Tap> restated(Rows others, UnaryOperator<Term> restate, List<Term> columns) {
        return taps(others, columns.stream().map(restate).toList()).stream()
                .map(tap -> new Tap(tap.input(), tap.filter(), tap.copies(), leaf -> tap.read(restate.apply(leaf))))
                .toList();
    }

    private List<Tap> joined(Rows rows, List<Term> leaves) {
        Optional<Snowflake> snowflake = snowflake(rows);
        if (snowflake.isPresent()) {
            return SnowflakeReader.taps(this, snowflake.get(), leaves);
        }
        List<Term> last = joins.order(rows).lastTests();
        if (last.isEmpty()) {
            return joins.join(rows, leaves).tapsFor(rows);
        }
        return taps(rows.keeping(condition -> !last.contains(condition)), Lists.concatenate(leaves, last)).stream()
                .map(tap -> tap.where(last))
                .toList();
    }

    /** Empty also where a binary join needs no store, and lookups would: a semi join to groups by a part of their key, say. */
    Optional<Snowflake> snowflake(Rows rows) {
        return snowflakes
                .of(rows)
                .filter(found -> found.stores() == 0
                        || rows.instances().size() > 2
                        || !joins.order(rows).lastJoin(List.of()).join().needsNoIndex());
    }

    /**
     * Whether a table's rows are to go to the one key that they look up. Where a ranking spreads them by it anyway, that adds no
     * skew, and takes one store where copies take three. Once either way is live, it stays.
     */
    boolean moves(Atom.Table table, List<Term> key) {
        var foreignKey = new ForeignKey(
                table.store(), key.stream().map(StoredColumns::read).toList());
        return precedent.isMovedTo(foreignKey)
                || (!precedent.hasDemand(foreignKey) && policy.rankings().isRankedBy(table, key));
    }

    /** The same for ranked rows, which go into an index either way. {@code ownKey} would spread them otherwise. */
    boolean moves(Instance ranked, List<Term> key, List<Term> ownKey) {
        List<List<Long>> live =
                precedent.keysOfIndexes(Rows.of(ranked.atom()).innerId().outline());
        return live.contains(outlines(key)) || (!live.contains(outlines(ownKey)) && isRankedBy(ranked.atom(), key));
    }

    /**
     * Whether ranked rows lie on a stack by just this key, and are to look it up from there. An index by that key would only store them
     * again where they are. One that is live stays.
     */
    boolean isStackedBy(Instance rows, List<Term> key) {
        return policy.allowsLookupsFromStacks()
                && rows.atom() instanceof Atom.Ranked ranked
                && layerOf(ranked)
                        .filter(layer -> layer.base()
                                .partition()
                                .equals(key.stream().map(layer::flat).toList()))
                        .isPresent()
                && !precedent.keysOfIndexes(Rows.of(ranked).innerId().outline()).contains(outlines(key));
    }

    private static List<Long> outlines(List<Term> key) {
        return key.stream().map(term -> term.id().outline()).toList();
    }

    boolean isRankedBy(Atom rows, List<Term> key) {
        return policy.rankings().isRankedBy(rows, key);
    }

    /** Reads an operand's rows, and its leaves, from an index that covers them. */
    Tap scan(IndexDesign index, Operand operand) {
        RowDesign store = index.store();
        Expression filter = Terms.toExpression(
                Terms.and(operand.rows().conditionsBeyond(index.rows())), leaf -> store.read(leaf, currentView));
        return new Tap(
                new Input.Scan(store.shape().id()),
                filter,
                Expression.ONE,
                leaf -> store.read(operand.restate().apply(leaf), currentView));
    }

    GroupDesign groups(Atom.Group group) {
        GroupDesign design = designOf(group);
        design.markAsWritten();
        return design;
    }

    /** Whether to read groups of fewer rows in place of some. What is live stays. */
    boolean prefers(Atom.Group sparse, Atom.Group whole) {
        return policy.allowsOtherFeeds() && (precedent.holds(sparse.id()) || !precedent.holds(whole.id()));
    }

    /** For a semi or anti join. */
    Tap keysOf(Atom.Group group) {
        return scan(designOf(group));
    }

    private static Tap scan(GroupDesign design) {
        return new Tap(new Input.Scan(design.shape().id()), leaf -> design.read(leaf.attribute()));
    }

    private GroupDesign designOf(Atom.Group group) {
        return design(group.id(), GroupDesign.class, () -> {
            Optional<Atom.Group> firstStage =
                    Optional.ofNullable(hindsight.firstStages().get(group.id()));
            firstStage.ifPresent(first -> groups(first).markAsFirstStageOf(group));
            Optional<FactGrouping> facts =
                    Optional.ofNullable(hindsight.factGroupings().get(group.id()));
            facts.ifPresent(grouping -> grouping.key().ifPresent(key -> {
                Atom.Group early = grouping.grouped().early();
                groupKeys.putIfAbsent(early.id(), precedent.keyOf(early).orElse(key));
            }));
            return new GroupDesign(
                    this, group, firstStage, facts.map(FactGrouping::grouped), keyOf(group), placeholder());
        });
    }

    /** For a join on a range, which would otherwise have these sides. In a view from before there were spans it keeps them,
     * as it could not be patched otherwise. */
    @Override
    public boolean maySeek(Precedent.LiveJoin plain) {
        return policy.allowsSpans()
                && (precedent.seeksBehind(currentView)
                        || !precedent.joinsBehind(currentView).contains(plain));
    }

    @Override
    public LiveOrders liveOrders() {
        if (liveOrders == null) {
            liveOrders = new LiveOrders(precedent, currentView, tracer, this::ownerOf, this::layerOf);
        }
        return liveOrders;
    }

    @Override
    public Set<StoreId> tablesBeneath(Atom atom) {
        return tracer.tablesBeneath(atom);
    }

    private String ownerOf(Identity store) {
        return precedent
                .ownerOf(store)
                .or(() -> Optional.ofNullable(byIdentity.get(store)).map(Design::view))
                .orElse(currentView);
    }

    private void turnTo(String view) {
        if (!view.equals(currentView)) {
            currentView = view;
            liveOrders = null;
        }
    }

    @Override
    public GroupKey keyOf(Atom.Group group) {
        return groupKeys.computeIfAbsent(
                group.id(),
                _ -> precedent.keyOf(group).orElseGet(() -> liveOrders().arranged(group, specialKeyOf(group))));
    }

    private Optional<GroupKey> specialKeyOf(Atom.Group group) {
        return GroupKey.ofSessions(group)
                .or(() -> withPercentiles.contains(group.id()) ? GroupKey.ofPercentiles(group) : Optional.empty());
    }

    RowDesign addIndex(IndexRequest request, List<Tap> inputs) {
        var shape = new Store.Index(
                placeholder(), request.key().size(), request.partitionWidth(), List.of(), Optional.empty());
        var index = new RowDesign(
                request.id(),
                shape,
                currentView,
                request.rows(),
                inputs,
                request.key(),
                Optional.of(request.indexed()));
        designs.put(shape.id(), index);
        return index;
    }

    private List<Tap> unfiltered(Rows rows, List<Term> columns) {
        if (rows.instances().isEmpty()) {
            return List.of(unit());
        }
        return switch (rows.instances().getFirst().atom()) {
            case Atom.Table table -> List.of(new Tap(new Input.Scan(table.store()), StoredColumns::slot));
            case Atom.Group group -> List.of(scan(groups(group)));
            case Atom.Union union -> branches(union, columns);
            case Atom.Ranked ranked ->
                List.of(layerOf(ranked)
                        .map(layer -> stacked(
                                layer,
                                RankBounds.onAStack(rows, rows.instances().getFirst())))
                        .orElseGet(() -> passing(ranking(ranked))));
            case Atom.Sealed sealed ->
                List.of(sealed.order().isPresent() ? passing(ordered(sealed, columns)) : stored(sealed, columns));
            case Atom.Full full ->
                inHalves(full, columns)
                        .orElseGet(
                                () -> joins.taps(fullJoin(full, rows.instances().getFirst()), columns));
            case Atom.Attachment _, Atom.Self _ -> throw new IllegalArgumentException("it has no rows of its own");
        };
    }

    /** Empty unless both halves are lookups. */
    private Optional<List<Tap>> inHalves(Atom.Full full, List<Term> columns) {
        return new FullJoinSides(snowflakes, precedent, currentView)
                .halvesOf(full)
                .map(halves -> halves.stream()
                        .flatMap(half -> restated(half.rows(), half::restate, columns).stream())
                        .toList());
    }

    private BinaryJoin fullJoin(Atom.Full full, Instance instance) {
        return new BinaryJoin(
                JoinKind.FULL,
                Operand.within(full.left(), Attribute.Passed.Side.LEFT, instance),
                Operand.within(full.right(), Attribute.Passed.Side.RIGHT, instance),
                new BinaryJoin.Conjuncts(List.of(), full.condition(), List.of()),
                this);
    }

    private static List<Term> passedFor(List<Term> columns) {
        return Terms.leaves(columns).stream()
                .map(leaf -> ((Attribute.Passed) leaf.attribute()).term())
                .toList();
    }

    /** Joins are not told of this store, as they could not find its rows. */
    private RowDesign ordered(Atom.Sealed sealed, List<Term> columns) {
        return design(sealed.id(), RowDesign.class, () -> {
            List<Term> key = sealed.storedBy();
            List<Tap> inputs = taps(sealed.input(), Lists.concatenate(key, passedFor(columns)));
            var shape = new Store.Index(
                    placeholder(),
                    key.size(),
                    key.size(),
                    OptionalInt.empty(),
                    sealed.order(),
                    List.of(),
                    Optional.empty());
            return new RowDesign(sealed.id(), shape, currentView, sealed.input(), inputs, key, Optional.empty());
        });
    }

    private Tap stored(Atom.Sealed sealed, List<Term> columns) {
        List<Term> passed = passedFor(columns);
        IndexDesign index = joins.index(new IndexRequest(
                sealed.input(),
                sealed.input().innerId(),
                liveOrders().arranged(sealed.storedBy(), sealed.input(), term -> term),
                sealed.storedBy().size(),
                passed));
        Tap all = passing(index.store());
        Expression filter = Terms.toExpression(
                Terms.and(sealed.input().conditionsBeyond(index.rows())),
                leaf -> index.store().read(leaf, currentView));
        return new Tap(all.input(), filter, all.copies(), all.leaves());
    }

    private static Tap unit() {
        return new Tap(new Input.Unit(), leaf -> new Expression.Constant(null, leaf.type()));
    }

    private List<Tap> branches(Atom.Union union, List<Term> columns) {
        Set<Term.Leaf> leaves = Terms.leaves(columns);
        var branches = new ArrayList<Tap>();
        for (int i = 0; i < union.branches().size(); i++) {
            int position = i;
            Atom.Union.Branch branch = union.branches().get(position);
            List<Term> read = leaves.stream()
                    .map(leaf -> ((Attribute.Choice) leaf.attribute()).terms().get(position))
                    .toList();
            for (Tap tap : taps(branch.rows(), read)) {

                branches.add(new Tap(
                        tap.input(),
                        tap.filter(),
                        tap.times(branch.copies()).copies(),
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
                        : computedBy(leaf.attribute()));
    }

    /** A ranking's own column is its rank, or a record of its window's results. */
    private static Expression computedBy(Attribute attribute) {
        var own = new Port(Port.LEFT, Port.EXTRA);
        return attribute instanceof Attribute.WindowResult(int position, Type type)
                ? new Expression.Call(
                        Function.ELEMENT,
                        List.of(own.read(Type.RECORD), new Expression.Constant(position + 1L, Type.INT)),
                        type)
                : own.read(Type.BIGINT);
    }

    /** A window that an earlier release stored stays as it is, and can be patched so. */
    private Optional<WindowLayer> layerOf(Atom.Ranked ranked) {
        return policy.allowsNewRankings()
                ? WindowLayer.of(ranked, liveRankings()).filter(layer -> !ranked.isRowNumber() || gainsByAStack(layer))
                : Optional.empty();
    }

    private WindowLayer.Live liveRankings() {
        return new WindowLayer.Live(precedent::holds, precedent::hasRankingLike);
    }

    /**
     * A ROW_NUMBER joins a stack that is there anyway. But a store of its own finds a partition's first rows without reading the rest, so
     * it keeps that if no other rows are wanted, unless its partitions are as short as sessions.
     */
    private boolean gainsByAStack(WindowLayer layer) {
        RankingSurvey graph = policy.rankings();
        return (precedent.hasRankingLike(layer.storeId()) || graph.hasStack(layer.storeId(), liveRankings()))
                && (layer.isBySession() || graph.isNumberedWhole(layer.window()));
    }

    private Tap stacked(WindowLayer layer, OptionalLong rankBound) {
        RowDesign store = ranking(layer.storeId(), layer.base(), true);
        return Tap.ofTerms(
                new Input.Scan(store.shape().id()),
                term -> new StackReader(layer, rankBound, store, currentView).read(layer.flat(term)));
    }

    private RowDesign ranking(Atom.Ranked ranked) {
        return ranking(ranked.id(), ranked, false);
    }

    private RowDesign ranking(Identity id, Atom.Ranked ranked, boolean isStack) {
        return design(id, RowDesign.class, () -> {
            var fixed = new ArrayList<>(ranked.partition());
            var order = new ArrayList<SortKey>();
            for (Atom.Ranked.Order key : ranked.order()) {
                order.add(new SortKey(
                        new Expression.Column(fixed.size(), key.value().type()), key.descending(), key.nullsFirst()));
                fixed.add(key.value());
            }
            Optional<WindowCalls> window =
                    ranked.window().filter(_ -> !isStack).map(computed -> stored(computed, fixed));
            var shape = new Store.Ranking(
                    placeholder(),
                    ranked.partition().size(),
                    ranked.kind(),
                    window,
                    order,
                    OptionalLong.empty(),
                    List.of(),
                    Optional.empty());
            shape = policy.allowsNewRankings() ? shape.sortingInPlace() : shape;
            shape = isStack ? shape.withStack(WindowStack.EMPTY) : shape;
            List<Tap> inputs = stands(id) ? List.of() : taps(ranked.input(), fixed);
            return new RowDesign(id, shape, currentView, ranked.input(), inputs, fixed, Optional.empty());
        });
    }

    /** Adds the arguments that are missing to the store's leading columns. */
    private static WindowCalls stored(Atom.Ranked.Window window, List<Term> fixed) {
        var calls = new ArrayList<WindowCall>();
        for (Atom.Ranked.Call call : window.calls()) {
            Term argument = call.argument();
            if (!(argument instanceof Term.Literal) && !fixed.contains(argument)) {
                fixed.add(argument);
            }
            calls.add(call.shape()
                    .over(
                            argument instanceof Term.Literal literal
                                    ? literal.constant()
                                    : new Expression.Column(fixed.indexOf(argument), argument.type())));
        }
        return new WindowCalls(window.peerKeys(), List.copyOf(calls));
    }

    private <D extends Design> D design(Identity id, Class<D> type, Supplier<D> create) {
        Design design = byIdentity.get(id);
        if (design == null) {
            design = create.get();
            byIdentity.put(id, design);
            designs.put(design.shape().id(), design);
        }
        return type.cast(design);
    }

    /** Negative, so that none is the id of a table. */
    private StoreId placeholder() {
        return new StoreId(--placeholders);
    }
}
