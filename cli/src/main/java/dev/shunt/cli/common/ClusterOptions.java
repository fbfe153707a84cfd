package dev.shunt.cli.common;

import dev.shunt.admin.Json;
import dev.shunt.admin.Problem;
import dev.shunt.cli.input.GraphInput;
import dev.shunt.cli.show.ErrorText;
import dev.shunt.cli.show.Palette;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import java.io.PrintStream;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** What every command that talks to a cluster takes, and where its words go. */
public final class ClusterOptions implements PlainOptions {
    public static final int DEFAULT_PORT = 5433;

    @Option(
            names = "--url",
            paramLabel = "URL",
            description =
                    "postgresql://USER@HOST:PORT,HOST:PORT/shunt. The default is SHUNT_URL, or PGHOST, PGPORT and PGUSER, or a local cluster.")
    private Optional<ClusterUrl> url = Optional.empty();

    @Option(names = "--json", description = "Print one JSON object, and everything else to standard error.")
    private boolean json;

    public AdminClient connect() {
        if (url.flatMap(ClusterUrl::password).isPresent()) {
            System.err.println("Others on this machine can see a password in --url. Use PGPASSWORD or PGPASSFILE.");
        }
        return new AdminClient(resolvedUrl(), System.err::println);
    }

    /** The history has a login's name, or on a cluster without logins, the name on this machine. */
    public boolean isMe(String author) {
        return isMe(author, System.getProperty("user.name"));
    }

    /** The same for a command that has {@code signed} with another name than that on this machine. */
    public boolean isMe(String author, String signed) {
        return resolvedUrl().user().equals(author) || signed.equals(author);
    }

    private ClusterUrl resolvedUrl() {
        return url.orElseGet(() -> ClusterUrl.ofEnvironment(System.getenv(), DEFAULT_PORT));
    }

    /** What another command needs to reach the same cluster, with a space before it. */
    public String asArguments() {
        return url.map(given -> " --url " + given).orElse("");
    }

    /** Where all but the result goes. */
    public PrintStream commentary() {
        return json ? System.err : System.out;
    }

    public void say(String text) {
        commentary().println(text);
    }

    /** Prints the command's result, in one form or the other. */
    public void result(Object value, Supplier<String> text) {
        System.out.println(json ? Json.write(value) : text.get());
    }

    public int fail(Problem problem) {
        return fail(problem, problem.message());
    }

    /** Shows the place, if the problem is at one in these definitions. */
    public int fail(Problem problem, GraphInput input) {
        return fail(problem, ErrorText.of(problem.message(), input.folder(), input.sources(), Palette.ofTerminal()));
    }

    private int fail(Problem problem, String text) {
        System.err.println(text);
        if (json) {
            System.out.println(Json.write(Map.of("problem", problem)));
        }
        return Exit.of(problem);
    }

    @Override
    public boolean take(String option, Supplier<String> value) {
        switch (option) {
            case "--url" -> url = Optional.of(ClusterUrl.parse(value.get()));
            case "--json" -> json = true;
            default -> {
                return false;
            }
        }
        return true;
    }
}
