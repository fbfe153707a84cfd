package dev.shunt.node;

import dev.shunt.gateway.Gateway;
import dev.shunt.loop.EventLoop;
import dev.shunt.protocol.ToWorker;
import dev.shunt.protocol.ToWorker.UsersOnDisk;
import dev.shunt.security.UserSource;
import dev.shunt.security.Users;
import dev.shunt.topology.ClusterShape;
import dev.shunt.transport.Transport;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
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

    private final Gateway gateway;
    private final Transport transport;
    private final Supplier<ClusterShape> shape;
    private final NodeFolder folder;
    private final EventLoop loop;
    private final boolean allowsVouch;
    private final Duration startedAt;
    private volatile Optional<Users> saved;

    /** {@code loop} may block. */
    SavedUsers(
            Gateway gateway,
            Transport transport,
            Supplier<ClusterShape> shape,
            NodeFolder folder,
            EventLoop loop,
            boolean allowsVouch)
            throws IOException {
        this.allowsVouch = allowsVouch;
        this.transport = transport;
        this.shape = shape;
        this.gateway = gateway;
        this.folder = folder;
        this.loop = loop;
        startedAt = loop.now();
        saved = folder.users();
        transport.serve(ToWorker.SAVED_USERS, (_, _) -> CompletableFuture.completedFuture(new UsersOnDisk(saved)));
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

    /**
     * A change of users was on most voters. With one of those gone and another's disk put back, no node that answers knows
     * of it, and none can tell. Only someone who can start a node is then known to have the right.
     */
    @Override
    public Users newestAmongNodes() {
        List<Optional<UsersOnDisk>> answers = askAll();
        if (!allowsVouch && usersIn(answers).size() < answers.size() && !gateway.isInTouch()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION,
                    "too few nodes have kept their disks to tell whether this user has been dropped;"
                            + " restart %s with --allow-vouch, and try again there".formatted(transport.self()));
        }
        return newestOf(answers);
    }

    private List<Optional<UsersOnDisk>> askAll() {
        List<CompletableFuture<Optional<UsersOnDisk>>> answers = shape.get().nodes().stream()
                .map(node -> transport
                        .call(node, ToWorker.SAVED_USERS, null)
                        .orTimeout(PEER_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .handle((answer, _) -> Optional.ofNullable(answer)))
                .toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }

    private Users newestOf(List<Optional<UsersOnDisk>> answers) {
        return usersIn(answers).stream()
                .reduce(
                        noOlderThan(Duration.ZERO),
                        (newest, other) -> other.version() > newest.version() ? other : newest);
    }

    private static List<Users> usersIn(List<Optional<UsersOnDisk>> answers) {
        return answers.stream()
                .flatMap(answer -> answer.flatMap(UsersOnDisk::users).stream())
                .toList();
    }

    private void save() {
        try {
            Users users = gateway.users().noOlderThan(INTERVAL);
            if (!saved.equals(Optional.of(users))) {
                folder.save(users);
                saved = Optional.of(users);
            }
        } catch (IOException | SqlException e) {
            LOG.debug("could not save the users", e);
        }
        loop.schedule(INTERVAL, this::save);
    }
}
