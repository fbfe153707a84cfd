package dev.shunt.planner.reuse;

import dev.shunt.algebra.JoinKind;
import dev.shunt.planner.wiring.Edge;
import dev.shunt.planner.wiring.Input;
import dev.shunt.planner.wiring.Port;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Restates old and new edges until they read the same stores, and can be compared row by row. Every step keeps the
 * rows, so the search decides only what a patch costs.
 */
final class Alignment {
    record Sides(Restatement before, Restatement after) {}

    /** A chain of joins can be restated in very many ways. An edit of a few joins needs under a tenth of these. */
    private static final int MOST_STEPS = 200;

    private final ReuseState reuse;
    private final String view;
    private int stepsLeft;

    private Alignment(ReuseState reuse, String view) {
        this.reuse = reuse;
        this.view = view;
    }

    /** Stores that the restatements need are put down to the view. */
    static Sides of(List<Edge> before, List<Edge> after, ReuseState reuse, String view) {
        var alignment = new Alignment(reuse, view);
        Sides sides = alignment.towards(before, before, after);
        if (alignment.meet(sides)) {
            return sides;
        }
        if (isFullJoin(before) && isFullJoin(after)) {
            // Only the halves of a full join can have a side exchanged.
            List<Edge> halves = inHalves(before);
            return alignment.towards(halves, halves, inHalves(after));
        }
        // One join may have taken the place of another, and then both have to go.
        return alignment.towards(alignment.beneathJoins(before, after), before, after);
    }

    private boolean meet(Sides sides) {
        return sides.after.main().stream().anyMatch(edge -> matchesAny(sides.before.main(), edge));
    }

    private static boolean isFullJoin(List<Edge> edges) {
        return edges.size() == 1 && edges.getFirst().input() instanceof Input.Join join && join.kind() == JoinKind.FULL;
    }

    private static List<Edge> inHalves(List<Edge> full) {
        return JoinLaws.inHalves(full.getFirst(), (Input.Join) full.getFirst().input())
                .main();
    }

    private Sides towards(List<Edge> models, List<Edge> before, List<Edge> after) {
        Restatement newer = towards(models, after);
        return new Sides(towards(newer.main(), before), newer);
    }

    /** Restates each edge that reads what no model does, towards the models that no edge matches. */
    private Restatement towards(List<Edge> models, List<Edge> edges) {
        List<Edge> open =
                models.stream().filter(model -> !matchesAny(edges, model)).toList();
        var parts = new ArrayList<Restatement>();
        for (Edge edge : edges) {
            stepsLeft = MOST_STEPS;
            Optional<Restatement> found = open.isEmpty() || matchesAny(models, edge)
                    ? Optional.empty()
                    : search(edge, open, other -> keepsColumns(edge, other));
            parts.add(found.orElseGet(() -> Restatement.of(List.of(edge))));
        }
        return Restatement.sum(parts);
    }

    /** What the old edges read but for their last join, unless a new edge keeps just the rows that this one drops. */
    private List<Edge> beneathJoins(List<Edge> before, List<Edge> after) {
        var beneath = new ArrayList<Edge>();
        for (Edge old : before) {
            if (old.input() instanceof Input.Join join) {
                JoinLaws.withoutJoin(old, join, reuse)
                        .filter(restated -> keepsColumns(old, restated.main().getFirst()))
                        .filter(restated ->
                                restated.removed().stream().noneMatch(dropped -> matchesAny(after, dropped)))
                        .ifPresent(restated -> {
                            beneath.addAll(restated.main());
                            JoinLaws.withoutIndex(restated.main().getFirst(), reuse)
                                    .ifPresent(inlined -> beneath.addAll(inlined.main()));
                        });
            }
        }
        return beneath;
    }

    /** A restatement whose main edges are all acceptable, and of which some read what a model does. */
    Optional<Restatement> search(Edge edge, List<Edge> models, Predicate<Edge> acceptable) {
        if (!acceptable.test(edge) || stepsLeft-- <= 0) {
            return Optional.empty();
        }
        if (matchesAny(models, edge)) {
            return Optional.of(Restatement.of(List.of(edge)));
        }
        var steps = new ArrayList<>(steps(edge, models));
        if (edge.input() instanceof Input.Join join && join.kind() == JoinKind.INNER) {
            Edge mirrored = JoinLaws.mirrored(edge, join);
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

    private Optional<Restatement> goOn(Restatement first, List<Edge> models, Predicate<Edge> acceptable) {
        if (!first.main().stream().allMatch(acceptable)) {
            return Optional.empty();
        }
        var parts = new ArrayList<Restatement>();
        boolean matched = false;
        for (Edge edge : first.main()) {
            Optional<Restatement> found = search(edge, models, acceptable);
            matched |= found.isPresent();
            parts.add(found.orElseGet(() -> Restatement.of(List.of(edge))));
        }
        return matched ? Optional.of(first.then(Restatement.sum(parts))) : Optional.empty();
    }

    private List<Supplier<Optional<Restatement>>> steps(Edge edge, List<Edge> models) {
        if (!(edge.input() instanceof Input.Join join)) {
            // Lookups that cannot be made beneath an index are first taken out, as a join is.
            return List.of(
                    () -> JoinLaws.withoutIndex(edge, reuse),
                    () -> edge.input().lookups().isEmpty() ? Optional.empty() : JoinLaws.withoutLookups(edge));
        }
        var steps = new ArrayList<Supplier<Optional<Restatement>>>();
        for (Edge model : models) {
            if (model.input() instanceof Input.Join other && other.kind() == join.kind()) {
                steps.add(() -> IndexExchange.towards(other, edge, join, reuse));
            }
        }
        if (join.kind() == JoinKind.FULL) {
            steps.add(() -> Optional.of(JoinLaws.inHalves(edge, join)));
            return steps;
        }
        // Going beneath the join can use up all the steps, so a model that differs in one side alone comes first.
        for (Edge model : models) {
            if (model.input() instanceof Input.Join other && differsInOneSide(other, join)) {
                steps.add(() -> withSideOf(other, edge, join));
            }
        }
        steps.add(() -> JoinLaws.withoutJoin(edge, join, reuse));
        for (Edge model : models) {
            if (model.input() instanceof Input.Join other && other.keyWidth() == join.keyWidth()) {
                if (other.kind() == join.kind() && !differsInOneSide(other, join)) {
                    steps.add(() -> withSideOf(other, edge, join));
                } else if (other.kind() == JoinKind.INNER && join.kind() == JoinKind.LEFT) {
                    steps.add(() -> Optional.of(JoinLaws.asInner(edge, join)));
                }
            }
        }
        return steps;
    }

    private boolean differsInOneSide(Input.Join model, Input.Join join) {
        return model.kind() == join.kind()
                && model.keyWidth() == join.keyWidth()
                && (reuse.original(model.left()).equals(reuse.original(join.left()))
                        || reuse.original(model.right()).equals(reuse.original(join.right())));
    }

    /** Exchanges the first side that is not the model's. */
    private Optional<Restatement> withSideOf(Input.Join model, Edge edge, Input.Join join) {
        int side = reuse.original(join.left()).equals(reuse.original(model.left())) ? Port.RIGHT : Port.LEFT;
        return new SideExchange(reuse, edge, join, side)
                .to(reuse.original(model.stores().get(side)), this, view);
    }

    private boolean matchesAny(List<Edge> models, Edge edge) {
        return models.stream()
                .anyMatch(model ->
                        Difference.readSameStores(model, edge, reuse) || Difference.readSameStores(edge, model, reuse));
    }

    private static boolean keepsColumns(Edge edge, Edge restated) {
        return IntStream.range(0, edge.columns().size())
                .noneMatch(i -> Restatement.LOST.equals(restated.columns().get(i))
                        && !Restatement.LOST.equals(edge.columns().get(i)));
    }
}
