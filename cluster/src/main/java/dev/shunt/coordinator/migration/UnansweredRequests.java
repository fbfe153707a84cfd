package dev.shunt.coordinator.migration;

import dev.shunt.admin.MigrationApi.ApplyReply;
import dev.shunt.admin.MigrationApi.ApplyRequest;
import dev.shunt.change.MigrationReport;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The requests to apply that the coordinator is working on, oldest first. Planning one can take seconds. */
final class UnansweredRequests {
    private record Entry(String token, String author, CompletableFuture<ApplyReply> reply) {}

    private final Map<String, Entry> byToken = new LinkedHashMap<>();
    private final Set<String> withdrawn = new HashSet<>();

    void add(ApplyRequest request, CompletableFuture<ApplyReply> reply) {
        byToken.put(request.token(), new Entry(request.token(), request.author(), reply));
    }

    void remove(String token) {
        byToken.remove(token);
        withdrawn.remove(token);
    }

    Optional<CompletableFuture<ApplyReply>> replyTo(String token) {
        return Optional.ofNullable(byToken.get(token)).map(Entry::reply);
    }

    boolean isWithdrawn(String token) {
        return withdrawn.contains(token);
    }

    /** Marks the author's requests, but for those with one of these tokens, and gives the migrations that come of them. */
    CompletableFuture<List<MigrationReport>> withdraw(String author, Set<String> spared) {
        List<Entry> own = byToken.values().stream()
                .filter(entry -> entry.author.equals(author) && !spared.contains(entry.token))
                .toList();
        own.forEach(entry -> withdrawn.add(entry.token));
        // One that failed may yet be in the log, so the withdrawal fails with it, and is asked for again.
        return CompletableFuture.allOf(own.stream().map(Entry::reply).toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> own.stream()
                        .flatMap(entry -> entry.reply.join().migration().stream())
                        .toList());
    }

    CompletableFuture<Void> allAnswered() {
        return answered(byToken.values().stream());
    }

    CompletableFuture<Void> answeredOf(String author) {
        return answered(byToken.values().stream().filter(entry -> entry.author.equals(author)));
    }

    private static CompletableFuture<Void> answered(Stream<Entry> entries) {
        return CompletableFuture.allOf(entries.map(Entry::reply).toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null);
    }
}
