package dev.shunt.bench.peer;

import dev.shunt.algebra.Graph;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.ViewDefinition;
import dev.shunt.sql.GraphReader;
import dev.shunt.workload.ConnectionSource;
import dev.shunt.workload.Workload;
import it.unimi.dsi.fastutil.HashCommon;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** A digest of every table and view of a workload's last graph, as text and in any order of rows. */
public record ContentDigests(Map<String, Digest> digests) {
    public record Digest(long rows, long hash) {}

    private static final int READERS = 4;

    /** Nothing may write meanwhile. */
    public static ContentDigests read(ConnectionSource database, Workload workload) {
        Graph graph = new GraphReader().read(workload.lastGraph());
        var names = new ConcurrentLinkedQueue<>(Stream.concat(
                        graph.tables().stream().map(TableDefinition::name),
                        graph.readableViews().stream().map(ViewDefinition::name))
                .toList());
        var digests = new ConcurrentHashMap<String, Digest>();
        database.inParallel(READERS, (connection, _) -> {
            for (String name = names.poll(); name != null; name = names.poll()) {
                digests.put(name, digest(connection, name));
            }
        });
        return new ContentDigests(new TreeMap<>(digests));
    }

    public List<String> differencesFrom(ContentDigests expected) {
        return digests.keySet().stream()
                .filter(name -> !digests.get(name).equals(expected.digests.get(name)))
                .map(name -> "the %,d rows of %s differ from the %,d that were expected"
                        .formatted(digests.get(name).rows, name, expected.digests.get(name).rows))
                .toList();
    }

    /** COPY sends each row as one message. */
    private static Digest digest(Connection connection, String name) throws SQLException {
        CopyOut copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT * FROM " + name + ") TO STDOUT");
        long rows = 0;
        long sum = 0;
        for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
            long hash = 1;
            for (byte character : line) {
                hash = HashCommon.mix(hash + character);
            }
            sum += hash;
            rows++;
        }
        return new Digest(rows, sum);
    }
}
