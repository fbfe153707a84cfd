package dev.shunt.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** The number of a query's rows, and a hash of their text, in any order. Times are in UTC. */
public record TableChecksum(String query, int rows, String sha256) {
    public static TableChecksum of(Connection connection, String query) throws SQLException {
        Postgres.execute(connection, "SET TIME ZONE 'UTC'");
        return of(query, Postgres.query(connection, query));
    }

    /** Each value is as PostgreSQL prints it, or null. */
    public static TableChecksum of(String query, List<List<String>> rows) {
        String text = rows.stream().map(TableChecksum::line).sorted().collect(Collectors.joining("\n"));
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
            return new TableChecksum(query, rows.size(), HexFormat.of().formatHex(hash));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    private static String line(List<String> row) {
        return row.stream()
                .map(value -> value == null ? "null" : value.length() + ":" + value)
                .collect(Collectors.joining(" "));
    }
}
