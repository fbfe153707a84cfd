package dev.shunt.node;

import dev.shunt.database.Database;
import dev.shunt.ledger.Import;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Founding;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.BiConsumer;

/** Gets the first look at a node's folder, and may have the node take part in a cluster that begins with an {@link Import}. */
public interface Importer {
    /** Empty if the node can start on the folder as it now is. It may wait for other nodes. The caller holds the lock. */
    Optional<Start> prepare(NodeSettings settings) throws IOException;

    /** Whether the cluster of this founding began with an import. A node may join it with an empty folder, and at any stage. */
    boolean hasFounded(Founding founding);

    /**
     * The node keeps its data in {@link NodeFolder#staging}.
     *
     * @param beginsLog whether it may begin an empty log, if it is one of the first voters
     * @param work is called before the transport starts, and must not block
     */
    record Start(
            Founding founding,
            SortedSet<NodeId> firstVoters,
            boolean beginsLog,
            BiConsumer<Transport, Database> work) {}
}
