package dev.shunt.cli;

import dev.shunt.cli.common.Exit;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The top-level help, and what is said of a mistyped command. */
final class Help {
    /** Commands that are used together. */
    record Topic(String heading, List<Class<?>> commands) {
        Topic(String heading, Class<?>... commands) {
            this(heading, List.of(commands));
        }
    }

    private static final String FOOTER = """

            Start with:
              shunt up --dir /tmp/shunt
              shunt apply FOLDER_OF_SQL
              psql postgresql://shunt@127.0.0.1:5433/shunt

            Exit codes:
              0 done      1 bad input      2 changes, with plan --detailed-exitcode
              3 refused   4 rolled back    5 cluster unreachable; run it again
              6 a check found a wrong answer   7 a check could not decide

            The cluster is --url, or SHUNT_URL, or PGHOST, PGPORT and PGUSER, or the one
            that up starts by default. NO_COLOR turns colour off.
            shunt COMMAND --help says more, and so does docs/tutorial.md.
            """;

    private Help() {}

    /** Lists each command by the first sentence of its description. */
    static String overview(List<Topic> topics) {
        var text = new StringBuilder();
        for (Topic topic : topics) {
            text.append('\n').append(topic.heading()).append(":\n");
            for (Class<?> type : topic.commands()) {
                Command command = type.getAnnotation(Command.class);
                text.append("  %-14s %s\n"
                        .formatted(command.name(), command.description()[0].replaceFirst("[.:]( .*)?$", "")));
            }
        }
        return text + FOOTER;
    }

    /** The whole usage would push the mistake off the screen. */
    static int ofMistake(ParameterException mistake) {
        CommandLine command = mistake.getCommandLine();
        PrintWriter err = command.getErr();
        err.println(command.getColorScheme().errorText(mistake.getMessage()));
        UnmatchedArgumentException.printSuggestions(mistake, err);
        err.println("See " + command.getCommandSpec().qualifiedName() + " --help.");
        return Exit.BAD_INPUT;
    }
}
