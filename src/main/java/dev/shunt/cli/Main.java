package dev.shunt.cli;

import dev.shunt.admin.Json;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.client.Unreachable;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

@Command(
        name = "shunt",
        description = "Keeps a graph of SQL views fresh, and changes their definitions while it runs.",
        mixinStandardHelpOptions = true,
        version = "shunt 0.1.0",
        scope = ScopeType.INHERIT,
        exitCodeOnInvalidInput = Exit.BAD_INPUT)
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            BenchCommand.class,
            UpCommand.class,
            DownCommand.class,
            NodeCommand.class,
            PlanCommand.class,
            ApplyCommand.class,
            StatusCommand.class,
            HistoryCommand.class,
            PromoteCommand.class,
            CancelCommand.class,
            RevertCommand.class,
            AddNodeCommand.class,
            DrainCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        AdminClient.warmUp();
        System.exit(commandLine(arguments)
                .registerConverter(ClusterUrl.class, ClusterUrl::parse)
                .setExecutionExceptionHandler(Main::report)
                .execute(arguments));
    }

    /** Reading a command's annotations is slow, and counts toward a change's time to live, so only the one named is read. */
    private static CommandLine commandLine(String[] arguments) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        var commandLine = new CommandLine(new Main());
        (named.isEmpty() ? COMMANDS : named).forEach(commandLine::addSubcommand);
        return commandLine;
    }

    /** The launcher script, which starts nodes with the right JVM and options. */
    static Path launcher() {
        return Path.of(System.getProperty("shunt.home"), "shunt");
    }

    private static int report(Exception failure, CommandLine command, ParseResult parsed) {
        String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        boolean unreachable = failure instanceof Unreachable;
        System.err.println(message);
        if (parsed.hasSubcommand() && parsed.subcommand().hasMatchedOption("--json")) {
            System.out.println(Json.write(
                    Map.of("problem", Map.of("kind", unreachable ? "unreachable" : "bad_input", "message", message))));
        }
        return unreachable ? Exit.UNREACHABLE : Exit.BAD_INPUT;
    }
}
