package dev.shunt.database;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A transaction whose changes leave memory as they come. It is for one thread, and every method may block. */
public interface Load extends AutoCloseable {
    /** A later change of a key wins. */
    void add(RowChange change);

    /** Makes it a condition of the commit that nobody has written this key since it was read. */
    void dependOn(Write.KeyRead read);

    /** Gives all the changes so far back, those of each key in order. */
    void recall(Consumer<RowChange> action);

    /** As {@link Database#commit}. It can be repeated only if the outcome asks for a recount. */
    Database.Outcome commit(List<Catalog.Writable> tables, Optional<SourceOffset> sourceOffset, Counts counts);

    /**
     * Begins the transaction again after a conflict, in a way that cannot conflict: it takes its place in the order of
     * commits now, and whatever others write to about the same keys waits behind it. Its tables are not fresh until it
     * has ended, so it must not wait for a client. This may be called after closing.
     *
     * @param memory as for {@link Database#beginLoad}
     */
    Rerun rerun(LongConsumer memory);

    /** The load is right only if all that it reads is read from the snapshot. The caller closes both. */
    record Rerun(Load load, Snapshot snapshot) {}

    /** Abandons it, unless it has been committed. */
    @Override
    void close();
}
