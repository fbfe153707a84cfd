package dev.shunt.cli;

import dev.shunt.admin.Json;
import dev.shunt.admin.Protocol;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** What every command that talks to a cluster takes, and where its words go. */
final class ClusterOptions {
    static final int DEFAULT_PORT = 5433;

    @Option(
            names = "--url",
            paramLabel = "URL",
            defaultValue = "${env:SHUNT_URL:-postgresql://shunt@127.0.0.1:" + DEFAULT_PORT + "/shunt}",
            description = "postgresql://USER@HOST:PORT,HOST:PORT/shunt. The default is SHUNT_URL, or a local cluster.")
    private ClusterUrl url;

    @Option(names = "--json", description = "Print one JSON object, and everything else to standard error.")
    private boolean json;

    AdminClient connect() {
        return new AdminClient(url);
    }

    void say(String text) {
        (json ? System.err : System.out).println(text);
    }

    /** Prints the command's result, in one form or the other. */
    void result(Object value, Supplier<String> text) {
        System.out.println(json ? Json.write(value) : text.get());
    }

    int fail(Protocol.Problem problem) {
        System.err.println(problem.message());
        if (json) {
            System.out.println(Json.write(Map.of("problem", problem)));
        }
        return Exit.of(problem);
    }
}
