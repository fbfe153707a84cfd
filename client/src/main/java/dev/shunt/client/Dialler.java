package dev.shunt.client;

import dev.shunt.database.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;

/** Connects to one node of a URL, or to the next if that one is slow. */
public final class Dialler {
    /** A connection, and its node's place in the URL. */
    public record Dialled(int place, Connection connection) {}

    private Dialler() {}

    /**
     * Fails as the first node does, so that the caller decides whether to try others.
     *
     * @param hedgeAfter how long the first node may take to log in before the next is dialled too
     */
    public static Dialled connect(ClusterUrl url, int place, Duration hedgeAfter, Duration timeout)
            throws SQLException {
        CompletableFuture<Dialled> first = dial(url, place, timeout);
        if (url.addresses().size() == 1) {
            return await(first);
        }
        Dialled prompt = await(first.copy().completeOnTimeout(null, hedgeAfter.toMillis(), TimeUnit.MILLISECONDS));
        if (prompt != null && !isSlow(prompt.connection)) {
            return prompt;
        }
        CompletableFuture<Dialled> second =
                dial(url, (place + 1) % url.addresses().size(), timeout);
        var well = new CompletableFuture<Dialled>();
        var _ = CompletableFuture.allOf(offerIfWell(first, well), offerIfWell(second, well))
                .whenComplete((_, _) -> well.complete(null));
        CompletableFuture<Dialled> chosen = well.thenCompose(dialled -> dialled == null ? first : well);
        closeUnlessChosen(first, chosen);
        closeUnlessChosen(second, chosen);
        return await(chosen);
    }

    /** Whether the node counted as slow when it last answered on this connection. */
    public static boolean isSlow(Connection connection) {
        return connection instanceof PGConnection driver
                && !Objects.requireNonNullElse(driver.getParameterStatus(Database.SLOW_PARAMETER), "")
                        .isEmpty();
    }

    private static CompletableFuture<Dialled> dial(ClusterUrl url, int place, Duration timeout) {
        var result = new CompletableFuture<Dialled>();
        Thread.ofPlatform().daemon().start(() -> {
            try {
                result.complete(new Dialled(place, url.connect(place, timeout)));
            } catch (SQLException | RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private static CompletableFuture<Void> offerIfWell(
            CompletableFuture<Dialled> attempt, CompletableFuture<Dialled> well) {
        return attempt.thenAccept(dialled -> {
            if (!isSlow(dialled.connection)) {
                well.complete(dialled);
            }
        });
    }

    private static void closeUnlessChosen(CompletableFuture<Dialled> attempt, CompletableFuture<Dialled> chosen) {
        var _ = attempt.thenAcceptBoth(chosen.exceptionally(_ -> null), (dialled, kept) -> {
            try {
                if (!dialled.equals(kept)) {
                    dialled.connection.abort(Runnable::run);
                }
            } catch (SQLException _) {
                // It is being discarded anyway.
            }
        });
    }

    private static Dialled await(CompletableFuture<Dialled> attempt) throws SQLException {
        try {
            return attempt.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof SQLException failure ? failure : new SQLException(e.getCause());
        }
    }
}
