package dev.shunt.client;

import dev.shunt.admin.Procedure;
import dev.shunt.admin.StatusApi;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Request;
import dev.shunt.inspect.Inspection.Subjects;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Spreads comparisons over the nodes that are up. Each node takes the next as soon as it is free. */
public final class Inspections {
    private Inspections() {}

    /** The schema "held" has all that are held. They do not overlap, so each name is changed by at most one. */
    public static List<String> changedBy(long held, Subjects subjects, AdminClient cluster) {
        var names = new ArrayList<>(subjects.changed());
        cluster.status().migrations().stream()
                .filter(other -> other.id() != held && subjects.holds().contains(other.id()))
                .flatMap(other -> other.tables().stream())
                .forEach(table -> names.remove(table.name()));
        return names;
    }

    /** Gives the findings in the order of the requests. {@code progress} sees each as it comes, from any thread. */
    public static List<Finding> run(
            AdminClient cluster,
            Procedure<Request, Finding> command,
            List<Request> requests,
            int jobsPerNode,
            Consumer<Finding> progress) {
        var findings = new Finding[requests.size()];
        var next = new AtomicInteger();
        List<CompletableFuture<Void>> jobs = cluster.status().nodes().stream()
                .filter(StatusApi.NodeStatus::up)
                .flatMap(node -> Collections.nCopies(jobsPerNode, node.endpoint()).stream())
                .map(endpoint -> CompletableFuture.runAsync(
                        () -> {
                            try (AdminClient client = cluster.through(endpoint)) {
                                for (int i = next.getAndIncrement(); i < findings.length; i = next.getAndIncrement()) {
                                    findings[i] = client.inspect(command, requests.get(i));
                                    progress.accept(findings[i]);
                                }
                            }
                        },
                        Thread.ofPlatform().daemon()::start))
                .toList();
        try {
            jobs.forEach(CompletableFuture::join);
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
        return List.of(findings);
    }
}
