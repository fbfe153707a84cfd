package dev.shunt.node;

import dev.shunt.admin.MigrationApi;
import dev.shunt.admin.Procedure;
import dev.shunt.database.Database;
import dev.shunt.loop.EventLoop;
import dev.shunt.replica.DiskReplicas;
import dev.shunt.transport.Founding;
import dev.shunt.transport.FoundingSource;
import dev.shunt.value.SqlException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The id of the graph that a folder's replicas belong to, while its cluster has no name. A node without a {@link LoggedGraph}
 * asks the coordinator for it, and saves it. Whatever replicas it had before that may be any cluster's.
 */
final class SavedGraph {
    private static final Logger LOG = LoggerFactory.getLogger(SavedGraph.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private final NodeFolder folder;
    private volatile Optional<String> id;

    private SavedGraph(NodeFolder folder, Optional<String> id) {
        this.folder = folder;
        this.id = id;
    }

    /** For before the replicas are opened. If nothing tells whose they are, it sets them aside. */
    static SavedGraph open(NodeFolder folder, NodeSettings settings, Founding founding) throws IOException {
        if (!founding.lacksName()) {
            return new SavedGraph(folder, Optional.empty());
        }
        Optional<String> id = LoggedGraph.in(folder);
        if (id.isEmpty()) {
            id = folder.graph();
        }
        if (id.isEmpty() && folder.shape().orElse(settings.founding()).replicaCount() > 1) {
            LOG.info(
                    "Nothing in this folder names its cluster, so its replicas are copied again or compared before use");
            DiskReplicas.distrust(folder.shards());
        }
        return new SavedGraph(folder, id);
    }

    Optional<String> id() {
        return id;
    }

    /** Goes on until it is known, or the cluster has a name. {@code loop} may block. */
    void learn(Database cluster, FoundingSource founding, EventLoop loop) {
        if (id.isPresent()
                || (founding.own() instanceof Founding.Known && !founding.own().lacksName())) {
            return;
        }
        loop.schedule(INTERVAL, () -> {
            if (founding.own().lacksName()) {
                ask(cluster);
            }
            learn(cluster, founding, loop);
        });
    }

    private void ask(Database cluster) {
        try {
            Optional<String> told =
                    MigrationApi.GRAPH_ID.call(cluster, Procedure.NOTHING).id();
            if (told.isPresent()) {
                folder.saveGraph(told.get());
                id = told;
            }
        } catch (IOException | SqlException e) {
            LOG.debug("could not save the id of the graph", e);
        }
    }
}
