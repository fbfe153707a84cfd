package dev.shunt.planner.normalize;

import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.dataflow.Catalog;
import dev.shunt.planner.form.Atom;
import dev.shunt.planner.form.Attribute;
import dev.shunt.planner.form.Instance;
import dev.shunt.planner.form.Rows;
import dev.shunt.planner.form.Term;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Brings a graph to the normal form, in time that is linear in its size. An instance remembers the last graph, so that an
 * edit costs only the views at and below it, but gives just what a new one would. Safe from any thread.
 */
public final class GraphNormalizer {
    /** From this feature level on, groups can keep percentiles, and joins can seek by ranges. */
    public static final int SEEKING_LEVEL = 6;

    // Written out, a chain of views can double at each step. Beyond these sizes a view is stored for its readers.
    private static final int MOST_INSTANCES = 16;
    private static final int MOST_CONDITIONS = 64;
    static final int MOST_BRANCHES = 64;
    private static final int LARGEST_TERM = 400;

    private final IntSupplier featureLevel;
    private int levelOfForms;
    private Map<Catalog.Writable, NormalRelation> tableBlocks = Map.of();
    private Map<String, Derived> derivedViews = Map.of();

    /** A view's normal form, with all that it depended on. {@code readable} is how other views see it. */
    private record Derived(
            NormalView view,
            NormalRelation readable,
            List<NormalRelation> inputs,
            SharedGroups.Dealings dealings,
            Map<RankingKeys, List<RankingKeys>> layouts,
            boolean literal) {
        /** What has not changed is the same object, and comparing terms would cost much of what is saved. */
        @SuppressWarnings("ReferenceEquality")
        boolean holdsFor(ViewDefinition definition, Map<String, NormalRelation> blocks, SharedGroups sharedGroups) {
            for (int i = 0; i < inputs.size(); i++) {
                if (inputs.get(i) != blocks.get(view.inputs().get(i))) {
                    return false;
                }
            }
            return definition == view.definition() && sharedGroups.agreesWith(dealings);
        }
    }

    /** For a cluster whose nodes all run this release. */
    public GraphNormalizer() {
        this(() -> Integer.MAX_VALUE);
    }

    /** @param featureLevel the cluster's, which may rise. No form needs anything newer */
    public GraphNormalizer(IntSupplier featureLevel) {
        this.featureLevel = featureLevel;
    }

    public int featureLevel() {
        return featureLevel.getAsInt();
    }

    /** Each view must come after those that it reads. No rewrite reaches into the inputs of those {@code asWritten}. */
    public synchronized List<NormalView> normalize(
            Map<String, Catalog.Writable> tables,
            List<ViewDefinition> views,
            SharedGroups sharedGroups,
            RankingPrecedent rankings,
            Set<String> asWritten) {
        int level = featureLevel();
        if (level != levelOfForms) {
            levelOfForms = level;
            derivedViews = Map.of();
        }
        var readable = new HashMap<String, NormalRelation>();
        var blocks = new HashMap<Catalog.Writable, NormalRelation>();
        tables.forEach((name, table) -> {
            blocks.put(table, tableBlocks.containsKey(table) ? tableBlocks.get(table) : blockOf(table));
            readable.put(name, blocks.get(table));
        });
        var derived = new HashMap<String, Derived>();
        var normal = new ArrayList<NormalView>();
        var chosen = new HashMap<RankingKeys, RankingKeys>();
        for (ViewDefinition definition : views) {
            var layouts = new RankingLayouts(rankings, definition.name(), chosen);
            Derived form = derivedViews.get(definition.name());
            boolean literal = asWritten.contains(definition.name());
            if (form == null
                    || form.literal != literal
                    || !form.holdsFor(definition, readable, sharedGroups)
                    || !layouts.repeats(form.layouts)) {
                layouts = new RankingLayouts(rankings, definition.name(), chosen);
                form = derive(definition, readable, sharedGroups, layouts, literal);
            }
            layouts.publish();
            sharedGroups.add(form.dealings);
            derived.put(definition.name(), form);
            readable.put(definition.name(), form.readable);
            normal.add(form.view);
        }
        tableBlocks = blocks;
        derivedViews = derived;
        return normal;
    }

    private Derived derive(
            ViewDefinition definition,
            Map<String, NormalRelation> readable,
            SharedGroups sharedGroups,
            RankingLayouts layouts,
            boolean literal) {
        SharedGroups own = sharedGroups.forOneView();
        NormalView view = new ViewNormalizer(definition, readable, own, layouts, literal, levelOfForms).normalize();
        return new Derived(
                view,
                isLarge(view.block()) ? sealed(view.block()) : view.block(),
                view.inputs().stream().map(readable::get).toList(),
                own.dealings(),
                layouts.answers(),
                literal);
    }

    public static NormalRelation blockOf(Catalog.Writable table) {
        var slots = new ArrayList<Attribute>();
        for (ColumnDefinition column : table.definition().columns()) {
            boolean notNull =
                    column.notNull() || table.definition().primaryKey().contains(slots.size());
            slots.add(slot(table, table.slots().get(slots.size()), column.type(), notNull));
        }
        var atom = new Atom.Table(
                table.store().id(),
                table.definition().primaryKey().stream().map(slots::get).toList());
        return new NormalRelation(
                Rows.of(atom), slots.stream().<Term>map(Instance.of(atom)::leaf).toList());
    }

    private static Attribute.Slot slot(Catalog.Writable table, int number, Type type, boolean notNull) {
        return new Attribute.Slot(
                number,
                type,
                notNull,
                table.conversions().stream()
                        .filter(conversion -> conversion.toSlot() == number)
                        .findFirst()
                        .map(conversion -> new Attribute.Slot.Former(
                                slot(table, conversion.fromSlot(), conversion.fromType(), false),
                                conversion.toType())));
    }

    private static boolean isLarge(NormalRelation block) {
        return isLarge(block.rows()) || block.columns().stream().anyMatch(GraphNormalizer::isLarge);
    }

    private static boolean isLarge(Rows rows) {
        return rows.instances().size() > MOST_INSTANCES
                || rows.conditions().size() > MOST_CONDITIONS
                || rows.conditions().stream().anyMatch(GraphNormalizer::isLarge)
                || (rows.soleAtom().orElse(null) instanceof Atom.Union union
                        && (union.branches().size() > MOST_BRANCHES
                                || union.branches().stream().anyMatch(branch -> isLarge(branch.rows()))));
    }

    private static boolean isLarge(Term term) {
        return term.size() > LARGEST_TERM
                || (term instanceof Term.Leaf leaf
                        && leaf.attribute() instanceof Attribute.Choice choice
                        && choice.terms().stream().anyMatch(GraphNormalizer::isLarge));
    }

    static NormalRelation sealed(NormalRelation block) {
        var atom = Atom.Sealed.of(block.rows(), block.columns());
        Instance instance = Instance.of(atom);
        return new NormalRelation(
                Rows.of(atom),
                block.columns().stream()
                        .map(column ->
                                column instanceof Term.Literal ? column : instance.leaf(new Attribute.Passed(column)))
                        .toList());
    }
}
