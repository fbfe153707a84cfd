package dev.shunt.cli.change;

import picocli.CommandLine.Option;

/** Who is asking, on a cluster without logins. A login's name replaces it. */
final class AuthorFlag {
    @Option(
            names = "--author",
            paramLabel = "NAME",
            description = "Who you are, on a cluster without logins. The default is your name on this machine.")
    private String name = System.getProperty("user.name");

    String name() {
        return name;
    }
}
