package dev.shunt.planner;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Graph;
import dev.shunt.change.ChangeClass;
import dev.shunt.change.PlanOptions;
import dev.shunt.change.TableChange;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.Dataflow;
import dev.shunt.dataflow.Flow;
import dev.shunt.dataflow.Source;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.dataflow.StoreInput;
import dev.shunt.expression.Expression;
import dev.shunt.planner.explain.ViewDigest;
import dev.shunt.value.Lists;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds the outputs to a plan that was made without any.
 *
 * <p>An output is fed by the flows through which its view is read. If the view keeps its rows, it only changes over to the next
 * version's flows. Otherwise a successor is filled with those flows less the rows of the old output, which leaves the rows that
 * differ. That needs nothing of the old version but the output itself, so it also serves a view that has stopped or lost its state.
 */
final class OutputPlanning {
    private static final Expression RETRACTED = new Expression.Constant(-1L, Type.BIGINT);

    private final GraphVersion live;
    private final Set<StoreId> stale;
    private final Map<String, Store.Output> liveOutputs = new LinkedHashMap<>();
    private int nextNumber;

    /** The {@code stale} outputs get successors even if their views stay as they are. */
    OutputPlanning(GraphVersion live, Set<StoreId> stale) {
        this.live = live;
        this.stale = stale;
        live.dataflow().outputs().forEach(output -> liveOutputs.put(output.view(), output));
    }

    /** The outputs that a full refresh or {@code shunt rebuild} compares with their views, though those have no other state. */
    static Set<StoreId> distrusted(GraphVersion live, Plan plan, PlanOptions options) {
        Collection<String> views = options.fullRefresh()
                ? plan.tables().stream().map(TableChange::name).toList()
                : options.rebuilt().map(live::withReaders).orElse(Set.of());
        return live.dataflow().outputs().stream()
                .filter(output -> views.contains(output.view()))
                .map(Store::id)
                .collect(Collectors.toSet());
    }

    /** The next dataflow with outputs that read what the real ones will. */
    static Dataflow preview(Plan plan, Graph desired) {
        var outputs = new ArrayList<Store.Output>();
        changelogsOf(desired)
                .forEach((view, millis) -> outputs.add(outputOf(
                        plan.next(),
                        view,
                        millis,
                        new StoreId(plan.nextFreeNumber() + outputs.size()),
                        Optional.empty())));
        return plan.next().dataflow().with(outputs);
    }

    Plan addTo(Plan plan, Graph desired) {
        Map<String, Long> wanted = changelogsOf(desired);
        if (wanted.isEmpty() && liveOutputs.isEmpty()) {
            return plan;
        }
        nextNumber = plan.nextFreeNumber();
        return addTo(
                plan.tables().isEmpty() ? sameViews() : plan,
                wanted,
                plan.rebuild().map(Rebuild::views).orElse(List.of()));
    }

    private static Map<String, Long> changelogsOf(Graph graph) {
        var millis = new LinkedHashMap<String, Long>();
        graph.views().stream()
                .filter(view -> view.changelogMillis() > 0)
                .forEach(view -> millis.put(view.name(), view.changelogMillis()));
        return millis;
    }

    private Plan sameViews() {
        GraphVersion bare = live.withoutOutputs();
        GraphVersion kept = bare.released();
        var next = new GraphVersion(
                live.number() + 1, live.sources(), live.catalog(), kept.dataflow(), kept.labels(), live.views(), 0);
        return new Plan(List.of(), bare.dataflow(), next, nextNumber, Map.of());
    }

    private Plan addTo(Plan plan, Map<String, Long> wanted, List<String> frozen) {
        var during = new ArrayList<Store>();
        liveOutputs.forEach((view, old) -> during.add(frozen.contains(view) ? old.shapeFor(old.id()) : old));
        var after = new ArrayList<Store.Output>();
        var tables = new ArrayList<>(plan.tables());
        var work = new LinkedHashMap<>(plan.work());
        wanted.forEach((view, millis) -> {
            List<Field> fields = plan.next().catalog().relations().get(view).fields();
            Optional<Store.Output> old = Optional.ofNullable(liveOutputs.get(view))
                    .filter(output -> output.fields().equals(fields));
            if (old.isPresent() && !stale.contains(old.get().id()) && !frozen.contains(view) && keepsRows(plan, view)) {
                after.add(outputOf(
                        plan.next(), view, millis, old.get().id(), old.get().predecessor()));
                return;
            }
            Store.Output output = outputOf(plan.next(), view, millis, new StoreId(nextNumber++), old.map(Store::id));
            Store.Output filled = filled(output, plan);
            after.add(output);
            during.add(filled);
            work.merge(view, workOf(filled), OutputPlanning::together);
            describe(output, tables);
        });
        Optional<Rebuild> rebuild = plan.rebuild().map(this::withWayBack);
        return new Plan(
                List.copyOf(tables),
                plan.transition().with(during),
                plan.next().withOutputs(after),
                nextNumber,
                work,
                rebuild);
    }

    private Rebuild withWayBack(Rebuild rebuild) {
        var kept = new LinkedHashMap<String, Long>();
        liveOutputs.forEach((view, output) -> kept.put(view, output.keptMillis()));
        Plan back = addTo(rebuild.restoration(), kept, rebuild.views());
        return new Rebuild(
                rebuild.views(),
                rebuild.images(),
                new Plan(List.of(), back.transition(), back.next(), nextNumber, Map.of()));
    }

    /** A view that is computed anew may have been wrong, or be computed otherwise now. */
    private boolean keepsRows(Plan plan, String view) {
        ViewDigest before = live.views().get(view);
        ViewDigest after = plan.next().views().get(view);
        return before.rows().equals(after.rows())
                && before.columns().equals(after.columns())
                && plan.tables().stream()
                        .noneMatch(table -> table.name().equals(view) && table.changeClass() != ChangeClass.METADATA);
    }

    private static Store.Output outputOf(
            GraphVersion version, String view, long millis, StoreId id, Optional<StoreId> predecessor) {
        Catalog.Readable readable = version.catalog().relations().get(view);
        return new Store.Output(
                id,
                view,
                readable.fields(),
                millis,
                predecessor,
                readable.flows().stream()
                        .map(flow -> new StoreInput(flow, List.of(), OptionalInt.empty()))
                        .toList());
    }

    /** A new output, as the transition has it. */
    private Store.Output filled(Store.Output output, Plan plan) {
        var move = new SideBySide.Move(
                plan.next().dataflow().storesById(), plan.transition().storesById());
        List<Expression> columns = IntStream.range(0, output.fields().size())
                .<Expression>mapToObj(column -> new Expression.Column(
                        column, output.fields().get(column).type()))
                .toList();
        var fills = new HashMap<Source, Integer>();
        return output.with(
                output.id(),
                Stream.concat(
                                output.inputs().stream().map(input -> move.flow(input.flow())),
                                output.predecessor().stream()
                                        .map(old ->
                                                new Flow(new Source.Stored(old), Expression.TRUE, columns, RETRACTED)))
                        .map(flow -> new StoreInput(
                                flow,
                                List.of(),
                                OptionalInt.of(fills.computeIfAbsent(flow.source(), _ -> nextNumber++))))
                        .toList());
    }

    private static Plan.Work workOf(Store.Output filled) {
        return new Plan.Work(
                filled.inputs().stream()
                        .map(input -> input.fill().orElseThrow())
                        .distinct()
                        .toList(),
                List.of(filled.id()),
                List.of());
    }

    private static Plan.Work together(Plan.Work own, Plan.Work more) {
        return new Plan.Work(
                Lists.concatenate(own.fills(), more.fills()),
                Lists.concatenate(own.stores(), more.stores()),
                own.checks());
    }

    private void describe(Store.Output output, List<TableChange> tables) {
        String view = output.view();
        String effect = output.predecessor().isPresent()
                ? "its changelog gets the rows that differ"
                : liveOutputs.containsKey(view)
                        ? "its changelog begins again with other columns, which ends its subscriptions"
                        : "its changelog begins with a copy of its rows";
        int place = tables.stream().map(TableChange::name).toList().lastIndexOf(view);
        if (place < 0) {
            tables.add(new TableChange(
                    view,
                    TableChange.Action.DOWNSTREAM,
                    ChangeClass.BACKFILL,
                    effect,
                    "it has a changelog",
                    List.of(view)));
            return;
        }
        TableChange own = tables.get(place);
        tables.set(
                place,
                own.changeClass() == ChangeClass.METADATA
                        ? new TableChange(
                                view, own.action(), ChangeClass.BACKFILL, effect, "it has a changelog", List.of(view))
                        : new TableChange(
                                view,
                                own.action(),
                                own.changeClass(),
                                own.reason() + "; " + effect,
                                own.obstacle(),
                                own.readsFrom()));
    }
}
