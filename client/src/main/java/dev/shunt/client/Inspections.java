package dev.shunt.client;

import dev.shunt.admin.Procedure;
import dev.shunt.admin.StatusApi;
import dev.shunt.inspect.Inspection.Finding;
import dev.shunt.inspect.Inspection.Request;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Spreads comparisons over the nodes that are up. Each node takes the next as soon as it is free. */
public final class Inspections {
    private Inspections() {}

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
