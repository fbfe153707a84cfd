package dev.shunt.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
        name = "completion",
        description = "Print the script that completes commands in bash and zsh.",
        footerHeading = "%nAdd this to ~/.bashrc or ~/.zshrc:%n",
        footer = "  source <(shunt completion)")
final class CompletionCommand implements Runnable {
    @Override
    public void run() {
        System.out.print(AutoComplete.bash("shunt", Main.withAllCommands()));
    }
}
