package dev.shunt.node;

import dev.shunt.gateway.Gateway;
import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToWorker;
import dev.shunt.security.UserSource;
import dev.shunt.security.Users;
import dev.shunt.topology.ClusterShape;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the users on this node's disk, so that after a power cut somebody can log in to ask why there is no coordinator, and
 * to vouch. They count only until the node first hears from one.
 */
final class SavedUsers implements UserSource {
    private static final Logger LOG = LoggerFactory.getLogger(SavedUsers.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** A node that restarts in a cluster that serves has heard from the coordinator by then. */
    private static final Duration UNUSED_FOR = Duration.ofSeconds(3);

    /** Longer than a vouch gives a node to count as a survivor. */
    private static final Duration PEER_PATIENCE = Duration.ofSeconds(2);

    private static final int LEVEL_WITH_SAVED_USERS = 2;

    private final Gateway gateway;
    private final Transport transport;
    private final Supplier<ClusterShape> shape;
    private final NodeFolder folder;
    private final EventLoop loop;
    private final Duration startedAt;
    private volatile Optional<Users> saved;

    /** {@code loop} may block. */
    SavedUsers(Gateway gateway, Transport transport, Supplier<ClusterShape> shape, NodeFolder folder, EventLoop loop)
            throws IOException {
        this.transport = transport;
        this.shape = shape;
        this.gateway = gateway;
        this.folder = folder;
        this.loop = loop;
        startedAt = loop.now();
        saved = folder.users();
        transport.serve(
                ToWorker.SAVED_USERS, (_, _) -> CompletableFuture.completedFuture(saved.orElse(Users.AT_FIRST)));
    }

    void start() {
        loop.schedule(INTERVAL, this::save);
    }

    @Override
    public Users noOlderThan(Duration age) {
        try {
            return gateway.users().noOlderThan(age);
        } catch (SqlException neverHeard) {
            return saved.filter(
                            _ -> !gateway.isInTouch() && loop.since(startedAt).compareTo(UNUSED_FOR) > 0)
                    .orElseThrow(() -> neverHeard);
        }
    }

    @Override
    public void confirm(Duration age, Duration patience) {
        gateway.users().confirm(age, patience);
    }

    @Override
    public Users newestAmongNodes() {
        Users own = noOlderThan(Duration.ZERO);
        if (shape.get().featureLevel() < LEVEL_WITH_SAVED_USERS) {
            return own;
        }
        List<CompletableFuture<Users>> answers = shape.get().nodes().stream()
                .map(node -> transport
                        .call(node, ToWorker.SAVED_USERS, null)
                        .completeOnTimeout(own, PEER_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionally(_ -> own))
                .toList();
        return answers.stream()
                .map(CompletableFuture::join)
                .reduce(own, (newest, other) -> other.version() > newest.version() ? other : newest);
    }

    private void save() {
        try {
            Users users = gateway.users().noOlderThan(INTERVAL);
            if (saved.filter(known -> known.version() == users.version()).isEmpty()) {
                folder.save(users);
                saved = Optional.of(users);
            }
        } catch (IOException | SqlException e) {
            LOG.debug("could not save the users", e);
        }
        loop.schedule(INTERVAL, this::save);
    }
}
