package dev.shunt.bench.peer;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.ViewDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a tool that does not understand a change must recompute. */
final class Walk {
    private Walk() {}

    /** Each edited or new view and all below it, each after those that it reads. */
    static List<ViewDefinition> naive(Graph before, Graph after) {
        Set<String> unedited =
                before.readableViews().stream().map(ViewDefinition::sql).collect(Collectors.toSet());
        var stale = new HashSet<String>();
        for (ViewDefinition view : after.readableViews()) {
            if (!unedited.contains(view.sql()) || namesRead(view.query()).anyMatch(stale::contains)) {
                stale.add(view.name());
            }
        }
        return after.readableViews().stream()
                .filter(view -> stale.contains(view.name()))
                .toList();
    }

    private static Stream<String> namesRead(Relation relation) {
        return switch (relation) {
            case Relation.Scan scan -> Stream.of(scan.name());
            case Relation.Values _ -> Stream.empty();
            case Relation.Filter filter -> namesRead(filter.input());
            case Relation.Project project -> namesRead(project.input());
            case Relation.Aggregate aggregate -> namesRead(aggregate.input());
            case Relation.Rank rank -> namesRead(rank.input());
            case Relation.Window window -> namesRead(window.input());
            case Relation.Expand expand -> namesRead(expand.input());
            case Relation.Sort sort -> namesRead(sort.input());
            case Relation.Join join -> Stream.concat(namesRead(join.left()), namesRead(join.right()));
            case Relation.SetOperation both -> Stream.concat(namesRead(both.left()), namesRead(both.right()));
        };
    }
}
