package dev.shunt.load;

import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToCoordinator.Routes;
import dev.shunt.replica.Followers;
import dev.shunt.topology.NodeId;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One try at flushing one file on enough nodes. Where the first choices fail or are late, the next usable node is asked. */
final class FileSpread {
    private final EventLoop loop;
    private final Routes routes;
    private final Function<NodeId, CompletableFuture<Void>> store;
    private final List<NodeId> asked = new ArrayList<>();
    private final List<NodeId> holders = new ArrayList<>();
    private final CompletableFuture<List<NodeId>> result = new CompletableFuture<>();
    private int answers;

    FileSpread(EventLoop loop, Routes routes, Function<NodeId, CompletableFuture<Void>> store) {
        this.loop = loop;
        this.routes = routes;
        this.store = store;
    }

    CompletableFuture<List<NodeId>> to(List<NodeId> firstChoices) {
        loop.execute(() -> firstChoices.forEach(this::ask));
        return result;
    }

    private void ask(NodeId node) {
        asked.add(node);
        loop.await(
                store.apply(node),
                _ -> {
                    holders.add(node);
                    answered();
                },
                _ -> answered());
    }

    /** A node whose disk hangs never answers. So once two have the file, the rest have only a short grace. */
    private void answered() {
        if (++answers == asked.size()) {
            goOn();
        } else if (routes.shape().isDurable(holders)) {
            loop.schedule(Followers.GRACE, this::goOn);
        }
    }

    private void goOn() {
        if (result.isDone()) {
            return;
        }
        Optional<NodeId> next = routes.usable().stream()
                .filter(node -> !asked.contains(node))
                .min(Comparator.comparingLong(node -> routes.shape().neighbours(node, holders)));
        if (routes.shape().areEnough(holders)) {
            result.complete(asked.stream().filter(holders::contains).toList());
        } else if (next.isPresent()) {
            ask(next.get());
            if (routes.shape().isDurable(holders)) {
                loop.schedule(Followers.GRACE.multipliedBy(asked.size()), this::goOn);
            }
        } else if (answers == asked.size()) {
            result.completeExceptionally(
                    new SqlException(SqlState.CLUSTER_UNAVAILABLE, "too few nodes could keep its rows"));
        }
    }
}
