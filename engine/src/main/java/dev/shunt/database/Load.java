package dev.shunt.database;

import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import java.util.List;
import java.util.function.Consumer;

/** A transaction whose changes leave memory as they come. It is for one thread, and every method may block. */
public interface Load extends AutoCloseable {
    /** The most heap that it holds, however many changes it takes. */
    long memoryBytes();

    /** A later change of a key wins. */
    void add(RowChange change);

    /** Gives all the changes back, those of each key in order. Only closing may follow. */
    void recall(List<Catalog.Writable> tables, Consumer<RowChange> action);

    /** As {@link Database#commit}. To other transactions it has written every key of these tables. */
    Database.Outcome commit(List<Catalog.Writable> tables, List<Write.KeyRead> reads);

    /** Abandons it, unless it has been committed. */
    @Override
    void close();
}
