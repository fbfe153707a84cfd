package dev.shunt.sql;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.SourceFile;
import java.util.List;

/** Reads and checks a graph's files. An instance remembers what it last read, and is safe from any thread. */
public final class GraphReader {
    /** Errors are SqlExceptions whose message starts with "path:line:column: ". */
    public Graph read(List<SourceFile> files) {
        throw new UnsupportedOperationException();
    }
}
