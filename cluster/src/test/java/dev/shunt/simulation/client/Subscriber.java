package dev.shunt.simulation.client;

import dev.shunt.database.ChangePosition;
import dev.shunt.database.Changelog;
import dev.shunt.database.CommitPoint;
import dev.shunt.gateway.EventDrivenGateway;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.simulation.audit.ReadAudit;
import dev.shunt.simulation.model.Definition;
import dev.shunt.simulation.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Keeps a copy of one view from its changelog, through whichever node it is given, and has the copy audited at every position. */
public final class Subscriber {
    private final World world;
    private final String view;
    private final Map<List<Integer>, Long> copy = new HashMap<>();

    /** Those of the last position that had any. They are read again, and must be the same, in the same order. */
    private List<Changelog.Delta> lastChanges = List.of();

    private Optional<ChangePosition> position = Optional.empty();

    /** No change after its position was stamped before this. */
    private Duration caughtUpAt = Duration.ZERO;

    public Subscriber(World world, String view) {
        this.world = world;
        this.view = view;
    }

    public boolean hasReached(ChangePosition goal) {
        return position.filter(own -> own.covers(goal)).isPresent();
    }

    /** Of several at a time, the first to end counts. */
    public CompletableFuture<Void> catchUp(Client client) {
        EventDrivenGateway gateway = client.gateway();
        Optional<ChangePosition> from = position;
        Duration askedAt = world.now();
        return gateway.pin(FindFrontier.latest(CommitPoint.START, false))
                .thenCompose(pinned -> gateway.changelogBounds(pinned, view)
                        .thenCompose(bounds -> bounds.isEmpty() || !position.equals(from)
                                ? CompletableFuture.<Void>completedFuture(null)
                                : read(client, pinned, bounds.get(), askedAt))
                        .whenComplete((_, _) -> gateway.release(pinned)));
    }

    private CompletableFuture<Void> read(
            Client client, EventDrivenGateway.Pinned pinned, Changelog.Bounds bounds, Duration askedAt) {
        Optional<ChangePosition> from = position;
        world.check(
                from.stream().allMatch(bounds.newest()::covers),
                "the changelog of %s went back from %s to %s",
                view,
                from,
                bounds);
        boolean resumes = from.filter(own -> own.covers(bounds.oldest())).isPresent();
        if (from.isPresent() && !resumes) {
            // A stamp is made before it can be read, in a storm some seconds before.
            boolean expired = world.now().minus(caughtUpAt).compareTo(Definition.CHANGES_KEPT.dividedBy(2)) > 0;
            world.check(
                    expired
                            || client.audits()
                                    .migrations()
                                    .changesColumns(
                                            view,
                                            from.get().version(),
                                            bounds.newest().version()),
                    "%s has lost the changes after %s: %s",
                    view,
                    from,
                    bounds);
            world.count(expired ? "subscriber: fell behind" : "subscriber: met other columns");
        }
        List<Changelog.Delta> again = lastChanges.stream()
                .filter(change -> resumes && !bounds.oldest().covers(change.position()))
                .toList();
        Optional<ChangePosition> first = again.stream()
                .map(Changelog.Delta::position)
                .findFirst()
                .or(() -> from.filter(_ -> resumes).map(ChangePosition::next));
        return client.gateway().changes(pinned, view, first).thenAccept(changes -> {
            if (position.equals(from)) {
                world.check(
                        shown(again)
                                .equals(shown(
                                        changes.stream().limit(again.size()).toList())),
                        "%s was read differently the second time",
                        view);
                if (!resumes) {
                    copy.clear();
                    position = Optional.empty();
                }
                changes.stream()
                        .skip(again.size())
                        .collect(Collectors.groupingBy(
                                Changelog.Delta::position, LinkedHashMap::new, Collectors.toList()))
                        .forEach((at, its) -> apply(at, its, client.audits().reads()));
                lastChanges = resumes ? lastChanges : List.of();
                position = Optional.of(bounds.newest());
                caughtUpAt = askedAt;
                client.audits().reads().copied(view, bounds.newest(), copy);
            }
        });
    }

    private void apply(ChangePosition at, List<Changelog.Delta> changes, ReadAudit audit) {
        world.check(
                position.stream().allMatch(last -> at.covers(last) && !at.equals(last)),
                "%s came after %s",
                at,
                position);
        world.check(
                changes.stream()
                                .map(change -> Client.numbers(change.row()))
                                .distinct()
                                .count()
                        == changes.size(),
                "a row that does not differ is among %s",
                shown(changes));
        world.check(
                changes.stream().dropWhile(change -> change.weight() < 0).allMatch(change -> change.weight() > 0),
                "retractions do not come first in %s",
                shown(changes));
        position.ifPresent(last -> world.count(
                last.version() < at.version() ? "subscriber: got changes across a swap" : "subscriber: got changes"));
        changes.forEach(change -> copy.merge(Client.numbers(change.row()), change.weight(), Long::sum));
        copy.values().removeIf(weight -> weight == 0);
        position = Optional.of(at);
        lastChanges = changes;
        audit.copied(view, at, copy);
    }

    private static List<List<?>> shown(List<Changelog.Delta> changes) {
        return changes.stream()
                .<List<?>>map(change -> List.of(change.position(), change.weight(), Client.numbers(change.row())))
                .toList();
    }
}
