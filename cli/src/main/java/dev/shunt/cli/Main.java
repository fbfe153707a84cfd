package dev.shunt.cli;

import dev.shunt.admin.Json;
import dev.shunt.cli.Help.Topic;
import dev.shunt.cli.change.ApplyCommand;
import dev.shunt.cli.change.CancelCommand;
import dev.shunt.cli.change.ImportCommand;
import dev.shunt.cli.change.PlanCommand;
import dev.shunt.cli.change.PromoteCommand;
import dev.shunt.cli.change.RebuildCommand;
import dev.shunt.cli.change.RevertCommand;
import dev.shunt.cli.change.TestCommand;
import dev.shunt.cli.change.WaitCommand;
import dev.shunt.cli.common.Exit;
import dev.shunt.cli.look.DiffCommand;
import dev.shunt.cli.look.ExportCommand;
import dev.shunt.cli.look.HistoryCommand;
import dev.shunt.cli.look.LineageCommand;
import dev.shunt.cli.look.StatusCommand;
import dev.shunt.cli.look.VerifyCommand;
import dev.shunt.cli.operate.AddNodeCommand;
import dev.shunt.cli.operate.BackupCommand;
import dev.shunt.cli.operate.ConfirmExpiryCommand;
import dev.shunt.cli.operate.CredentialsCommand;
import dev.shunt.cli.operate.DownCommand;
import dev.shunt.cli.operate.DrainCommand;
import dev.shunt.cli.operate.NodeCommand;
import dev.shunt.cli.operate.ResetSinkCommand;
import dev.shunt.cli.operate.ResetSourceCommand;
import dev.shunt.cli.operate.RestoreCommand;
import dev.shunt.cli.operate.UpCommand;
import dev.shunt.cli.operate.UpgradeCommand;
import dev.shunt.cli.operate.VouchCommand;
import dev.shunt.client.AdminClient;
import dev.shunt.client.ClusterUrl;
import dev.shunt.client.Unreachable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.ScopeType;

@Command(
        name = "shunt",
        description = "Keeps a graph of SQL views fresh, and changes their definitions while it runs.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.Version.class,
        abbreviateSynopsis = true,
        sortOptions = false,
        descriptionHeading = "%n",
        parameterListHeading = "%n",
        optionListHeading = "%nOptions:%n",
        scope = ScopeType.INHERIT)
public final class Main {
    private static final List<Topic> TOPICS = List.of(
            new Topic(
                    "Change the graph",
                    TestCommand.class,
                    PlanCommand.class,
                    ApplyCommand.class,
                    WaitCommand.class,
                    DiffCommand.class,
                    PromoteCommand.class,
                    CancelCommand.class,
                    RevertCommand.class,
                    RebuildCommand.class,
                    ImportCommand.class),
            new Topic(
                    "Look at it",
                    StatusCommand.class,
                    HistoryCommand.class,
                    VerifyCommand.class,
                    LineageCommand.class,
                    ExportCommand.class),
            new Topic(
                    "Run a cluster",
                    UpCommand.class,
                    DownCommand.class,
                    NodeCommand.class,
                    CredentialsCommand.class,
                    AddNodeCommand.class,
                    DrainCommand.class,
                    UpgradeCommand.class,
                    VouchCommand.class,
                    BackupCommand.class,
                    RestoreCommand.class,
                    ConfirmExpiryCommand.class,
                    ResetSourceCommand.class,
                    ResetSinkCommand.class),
            new Topic("More", DemoCommand.class, BenchCommand.class, CompletionCommand.class));

    /** Their output is their result. The exit code of any other says whether its change was made, and must stay true. */
    private static final Set<String> ONLY_PRINT =
            Set.of("plan", "diff", "import", "status", "history", "lineage", "export", "completion");

    /** The build puts the version into the jar's manifest. */
    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"shunt " + Main.class.getPackage().getImplementationVersion()};
        }
    }

    private Main() {}

    public static void main(String[] arguments) {
        // Some locales have other digits, which would get into the names of files, and into SQL that Shunt writes.
        Locale.setDefault(Locale.ROOT);
        List<String> words = List.of(arguments);
        boolean applies = !words.isEmpty() && words.getFirst().equals("apply");
        boolean json = words.contains("--json");
        AdminClient.warmUp(json || !applies);
        Optional<ApplyCommand> plain =
                applies ? PlainArguments.parse(new ApplyCommand(), words.subList(1, words.size())) : Optional.empty();
        int exit = plain.isPresent() ? run(plain.get(), json) : run(arguments, json);
        if (System.out.checkError()) {
            System.err.println("The output is incomplete: its disk is full, or its reader has gone.");
            exit = exit == Exit.DONE && !words.isEmpty() && ONLY_PRINT.contains(words.getFirst())
                    ? Exit.BAD_INPUT
                    : exit;
        }
        System.exit(exit);
    }

    private static int run(ApplyCommand command, boolean json) {
        try {
            return command.call();
        } catch (IOException | RuntimeException failure) {
            return report(failure, json);
        }
    }

    static int run(String[] arguments, boolean json) {
        return commandLine(arguments)
                .registerConverter(ClusterUrl.class, ClusterUrl::parse)
                .registerConverter(Path.class, LocalPaths::parse)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((mistake, _) -> {
                    if (json) {
                        printProblem("bad_input", mistake.getMessage());
                    }
                    return Help.ofMistake(mistake);
                })
                .setExecutionExceptionHandler((failure, _, parsed) -> report(
                        failure, parsed.hasSubcommand() && parsed.subcommand().hasMatchedOption("--json")))
                .execute(arguments.length == 0 ? new String[] {"--help"} : arguments);
    }

    /** Reading a command's annotations is slow, and counts toward a change's time to live, so only the one named is read. */
    private static CommandLine commandLine(String[] arguments) {
        return commands()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .findFirst()
                .map(command -> new CommandLine(new Main()).addSubcommand(command))
                .orElseGet(Main::withAllCommands);
    }

    static CommandLine withAllCommands() {
        var commandLine = new CommandLine(new Main());
        commands().forEach(commandLine::addSubcommand);
        commandLine.getHelpSectionMap().remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
        commandLine.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_COMMAND_LIST, _ -> Help.overview(TOPICS));
        return commandLine;
    }

    private static Stream<Class<?>> commands() {
        return TOPICS.stream().flatMap(topic -> topic.commands().stream());
    }

    private static int report(Exception failure, boolean json) {
        String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        boolean unreachable = failure instanceof Unreachable;
        System.err.println(message);
        if (json) {
            printProblem(unreachable ? "unreachable" : "bad_input", message);
        }
        return unreachable ? Exit.UNREACHABLE : Exit.BAD_INPUT;
    }

    private static void printProblem(String kind, String message) {
        System.out.println(Json.write(Map.of("problem", Map.of("kind", kind, "message", message))));
    }
}
