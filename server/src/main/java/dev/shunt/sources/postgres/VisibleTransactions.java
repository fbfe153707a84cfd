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
public record VisibleTransactions(int next, Set<Integer> running) {
    static VisibleTransactions now(Server server) throws SQLException {
        return of(server.query("SELECT txid_current_snapshot()").getFirst()[0]);
    }

    public static VisibleTransactions of(String snapshot) {
        String[] parts = snapshot.split(":", -1);
        return new VisibleTransactions(
                (int) Long.parseLong(parts[1]),
                Arrays.stream(parts[2].split(",", -1))
                        .filter(number -> !number.isEmpty())
                        .map(number -> (int) Long.parseLong(number))
                        .collect(Collectors.toSet()));
    }

    public boolean contains(long transaction) {
        return (int) transaction - next < 0 && !running.contains((int) transaction);
    }
}
