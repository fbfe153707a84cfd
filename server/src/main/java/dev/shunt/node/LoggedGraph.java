package dev.shunt.node;

import dev.shunt.ledger.Journal;
import dev.shunt.ledger.Ledger;
import dev.shunt.log.disk.LogDisk;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the id of the graph in a folder's log. It is all that tells apart clusters which an earlier release founded. */
final class LoggedGraph {
    private static final Logger LOG = LoggerFactory.getLogger(LoggedGraph.class);

    private LoggedGraph() {}

    /** Changes nothing, and is for before the node speaks to any other. */
    static Optional<String> in(NodeFolder folder) {
        var ledger = new Ledger(new Ledger.Leadership() {
            @Override
            public void elected(long term) {}

            @Override
            public void deposed() {}
        });
        try {
            new LogDisk(folder.log()).replay(ledger, () -> of(ledger).isPresent());
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot tell from the log which cluster this folder belongs to: {}", e.toString());
        }
        return of(ledger);
    }

    /** The end of a log may never be committed. But a swap is logged only once the entry that drew the id has been. */
    static Optional<String> of(Ledger ledger) {
        Journal journal = ledger.state().journal();
        return journal.live().number() > 0 ? journal.graphId() : Optional.empty();
    }
}
