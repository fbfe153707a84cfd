package dev.shunt.planner.reuse;

import dev.shunt.algebra.JoinKind;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.expression.Expressions;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Part;
import dev.shunt.planner.wiring.Port;
import dev.shunt.planner.wiring.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Restates old and new wires until they read the same stores, and can be compared row by row. Every step keeps the
 * rows, so the search decides only what a patch costs.
 */
final class Alignment {
    record Sides(Restatement before, Restatement after) {}

    /** A chain of joins can be restated in very many ways. An edit of a few joins needs under a tenth of these. */
    private static final int MOST_STEPS = 200;

    private final Workbench bench;
    private final String view;
    private int stepsLeft;

    private Alignment(Workbench bench, String view) {
        this.bench = bench;
        this.view = view;
    }

    /** Stores that the restatements need are put down to the view. */
    static Sides of(List<Wire> before, List<Wire> after, Workbench bench, String view) {
        var alignment = new Alignment(bench, view);
        Sides sides = alignment.towards(before, before, after);
        boolean meet = sides.after.main().stream().anyMatch(wire -> alignment.matchesAny(sides.before.main(), wire));
        // One join may have taken the place of another, and then both have to go.
        return meet ? sides : alignment.towards(alignment.beneathJoins(before, after), before, after);
    }

    private Sides towards(List<Wire> models, List<Wire> before, List<Wire> after) {
        Restatement newer = towards(models, after);
        return new Sides(towards(newer.main(), before), newer);
    }

    /** Restates each wire that reads what no model does, towards the models that no wire matches. */
    private Restatement towards(List<Wire> models, List<Wire> wires) {
        List<Wire> open =
                models.stream().filter(model -> !matchesAny(wires, model)).toList();
        var parts = new ArrayList<Restatement>();
        for (Wire wire : wires) {
            stepsLeft = MOST_STEPS;
            Optional<Restatement> found = open.isEmpty() || matchesAny(models, wire)
                    ? Optional.empty()
                    : search(wire, open, other -> keepsColumns(wire, other));
            parts.add(found.orElseGet(() -> Restatement.of(List.of(wire))));
        }
        return Restatement.sum(parts);
    }

    /** What the old wires read but for their last join, unless a new wire keeps just the rows that this one drops. */
    private List<Wire> beneathJoins(List<Wire> before, List<Wire> after) {
        var beneath = new ArrayList<Wire>();
        for (Wire old : before) {
            if (old.input() instanceof Input.Join join) {
                JoinLaws.withoutJoin(old, join, bench)
                        .filter(restated -> keepsColumns(old, restated.main().getFirst()))
                        .filter(restated ->
                                restated.removed().stream().noneMatch(dropped -> matchesAny(after, dropped)))
                        .ifPresent(restated -> {
                            beneath.addAll(restated.main());
                            withoutIndex(restated.main().getFirst())
                                    .ifPresent(inlined -> beneath.addAll(inlined.main()));
                        });
            }
        }
        return beneath;
    }

    /** A restatement whose main wires are all acceptable, and of which some read what a model does. */
    Optional<Restatement> search(Wire wire, List<Wire> models, Predicate<Wire> acceptable) {
        if (!acceptable.test(wire) || stepsLeft-- <= 0) {
            return Optional.empty();
        }
        if (matchesAny(models, wire)) {
            return Optional.of(Restatement.of(List.of(wire)));
        }
        var steps = new ArrayList<>(steps(wire, models));
        if (wire.input() instanceof Input.Join join && join.kind() == JoinKind.INNER) {
            Wire mirrored = JoinLaws.mirrored(wire, join);
            if (matchesAny(models, mirrored)) {
                return Optional.of(Restatement.of(List.of(mirrored)));
            }
            steps.addAll(steps(mirrored, models));
        }
        for (Supplier<Optional<Restatement>> step : steps) {
            Optional<Restatement> found = step.get().flatMap(first -> goOn(first, models, acceptable));
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    private Optional<Restatement> goOn(Restatement first, List<Wire> models, Predicate<Wire> acceptable) {
        if (!first.main().stream().allMatch(acceptable)) {
            return Optional.empty();
        }
        var parts = new ArrayList<Restatement>();
        boolean matched = false;
        for (Wire wire : first.main()) {
            Optional<Restatement> found = search(wire, models, acceptable);
            matched |= found.isPresent();
            parts.add(found.orElseGet(() -> Restatement.of(List.of(wire))));
        }
        return matched ? Optional.of(first.then(Restatement.sum(parts))) : Optional.empty();
    }

    private List<Supplier<Optional<Restatement>>> steps(Wire wire, List<Wire> models) {
        if (!(wire.input() instanceof Input.Join join)) {
            return List.of(() -> withoutIndex(wire));
        }
        if (join.kind() == JoinKind.FULL) {
            return List.of(() -> Optional.of(JoinLaws.inHalves(wire, join)));
        }
        var steps = new ArrayList<Supplier<Optional<Restatement>>>();
        steps.add(() -> JoinLaws.withoutJoin(wire, join, bench));
        for (Wire model : models) {
            if (model.input() instanceof Input.Join other && other.keyWidth() == join.keyWidth()) {
                if (other.kind() == join.kind()) {
                    steps.add(() -> withSideOf(other, wire, join));
                } else if (other.kind() == JoinKind.INNER && join.kind() == JoinKind.LEFT) {
                    steps.add(() -> Optional.of(JoinLaws.asInner(wire, join)));
                }
            }
        }
        return steps;
    }

    /** Exchanges the first side that is not the model's. */
    private Optional<Restatement> withSideOf(Input.Join model, Wire wire, Input.Join join) {
        int side = bench.original(join.left()).equals(bench.original(model.left())) ? Port.RIGHT : Port.LEFT;
        return new SideExchange(bench, wire, join, side)
                .to(bench.original(model.stores().get(side)), this, view);
    }

    /** An index holds just what it is fed, so a scan of it is the sum of its wires. */
    private Optional<Restatement> withoutIndex(Wire wire) {
        if (!(wire.input() instanceof Input.Scan scan)
                || !(bench.circuit().store(scan.store()) instanceof Store.Index)
                || !wire.copies().equals(Expression.ONE)) {
            return Optional.empty();
        }
        var inlined = new ArrayList<Wire>();
        for (Wire feed : bench.circuit().wiresInto(Part.whole(scan.store()))) {
            Wire over = wire.map(
                    id -> id,
                    each -> Port.substitute(
                            each, Port.LEFT, (port, _) -> feed.columns().get(port.column())));
            Expression filter = Expressions.and(List.of(feed.filter(), over.filter()));
            inlined.add(new Wire(feed.input(), filter, over.columns(), feed.copies()));
        }
        return Optional.of(Restatement.of(inlined));
    }

    private boolean matchesAny(List<Wire> models, Wire wire) {
        return models.stream().anyMatch(model -> Difference.readSameStores(model, wire, bench));
    }

    private static boolean keepsColumns(Wire wire, Wire restated) {
        return IntStream.range(0, wire.columns().size())
                .noneMatch(i -> Restatement.LOST.equals(restated.columns().get(i))
                        && !Restatement.LOST.equals(wire.columns().get(i)));
    }
}
