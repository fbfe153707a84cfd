package dev.shunt.sources.postgres;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The transactions that the server's queries saw as ended at one time. The stream brings one as soon as its commit is on
 * disk, but queries see it later: after a synchronous standby has answered, for one. Numbers have 32 bits, and wrap around.
 *
 * @param next neither this nor any after it had ended
 * @param running those before it that had not
 */
record VisibleTransactions(int next, Set<Integer> running) {
    /** A user who may not see the state of a connection gets NULL. */
    private static final String MAY_WAIT_FOR_US = """
            SELECT current_setting('synchronous_standby_names') ~* '[*]|\\mshunt\\M' AND EXISTS (SELECT FROM pg_stat_replication
                WHERE application_name = 'shunt' AND (state = 'streaming' AND sync_state = 'potential') IS NOT TRUE)""";

    static VisibleTransactions now(Server server) throws SQLException {
        String[] parts =
                server.query("SELECT txid_current_snapshot()").getFirst()[0].split(":", -1);
        return new VisibleTransactions(
                (int) Long.parseLong(parts[1]),
                Arrays.stream(parts[2].split(",", -1))
                        .filter(number -> !number.isEmpty())
                        .map(number -> (int) Long.parseLong(number))
                        .collect(Collectors.toSet()));
    }

    /** Whether a source may be the server's synchronous standby. A transaction then ends only once it is confirmed. */
    static boolean mayWaitForSource(Server server) throws SQLException {
        return server.query(MAY_WAIT_FOR_US).getFirst()[0].equals("t");
    }

    boolean contains(long transaction) {
        return (int) transaction - next < 0 && !running.contains((int) transaction);
    }
}
