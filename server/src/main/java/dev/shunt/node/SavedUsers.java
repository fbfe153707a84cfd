package dev.shunt.node;

import dev.shunt.gateway.Gateway;
import dev.shunt.loop.EventLoop;
import dev.shunt.security.UserSource;
import dev.shunt.security.Users;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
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

    private final Gateway gateway;
    private final NodeFolder folder;
    private final EventLoop loop;
    private final Duration startedAt;
    private volatile Optional<Users> saved;

    /** {@code loop} may block. */
    SavedUsers(Gateway gateway, NodeFolder folder, EventLoop loop) throws IOException {
        this.gateway = gateway;
        this.folder = folder;
        this.loop = loop;
        startedAt = loop.now();
        saved = folder.users();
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
