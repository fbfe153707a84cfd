package dev.shunt.cli.operate;

import dev.shunt.cli.common.Exit;
import dev.shunt.security.tls.CredentialsFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "credentials",
        description =
                "Make a cluster's certificates and first password. Run it again on the same folder for more nodes.")
public final class CredentialsCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIR", description = "Where they go. Keep it private, and off the nodes.")
    private Path folder;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "ADDRESS[,ADDRESS]",
            description = "For each node, every host name and IP address by which clients reach it.")
    private List<String> nodes;

    @Override
    public Integer call() throws IOException {
        var credentials = new CredentialsFolder(folder.toAbsolutePath());
        for (String node : nodes) {
            List<String> addresses = List.of(node.split(","));
            System.out.printf(
                    "Copy %s to %s, and give it to `shunt node --credentials`.%n",
                    credentials.issue(addresses), addresses.getFirst());
        }
        System.out.printf(
                "Clients log in as shunt, after:%n  export PGSSLMODE=verify-full PGSSLROOTCERT=%s PGPASSWORD=$(cat %s)%n",
                credentials.authorityCertificate(), credentials.passwordFile());
        return Exit.DONE;
    }
}
