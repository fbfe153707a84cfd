package dev.shunt.team;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.admin.Json;
import dev.shunt.change.MigrationReport;
import dev.shunt.cli.common.Exit;
import dev.shunt.testing.LocalCluster;
import dev.shunt.testing.LocalCluster.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Edits random views in an exported folder, through the command line. After a refusal it exports again. */
final class Analyst {
    /**
     * @param parent the stamp of the text that the analyst edited
     * @param certain false if a run could not reach the cluster, after which a refusal may be of an edit that went live
     */
    record Attempt(Edition edition, int parent, boolean overwrite, Result result, boolean certain) {}

    private final int number;
    private final LocalCluster cluster;
    private final Path home;
    private final Random random;
    private final Map<Integer, Edition> editionsByStamp;
    private final List<Attempt> attempts = new ArrayList<>();
    private boolean certain;
    private Path folder;

    Analyst(int number, LocalCluster cluster, Path home, long seed, Map<Integer, Edition> editionsByStamp) {
        this.number = number;
        this.cluster = cluster;
        this.home = home;
        this.random = new Random(31 * seed + number);
        this.editionsByStamp = editionsByStamp;
    }

    List<Attempt> work(int edits) throws IOException {
        export();
        while (attempts.size() < edits) {
            edit(Edition.VIEWS.get(random.nextInt(Edition.VIEWS.size())));
        }
        return attempts;
    }

    private void edit(String view) throws IOException {
        Path file = folder.resolve(view + ".sql");
        int parent = Integer.parseInt(Files.readString(file).replaceFirst("(?s).*SELECT (\\d+) AS stamp.*", "$1"));
        int stamp = 10_000 * number + attempts.size();
        Edition edition = random.nextInt(3) == 0
                ? editionsByStamp.get(parent).restamped(stamp)
                : Edition.draw(view, stamp, random);
        editionsByStamp.put(stamp, edition);
        Files.writeString(file, edition.sql());

        boolean overwrite = random.nextInt(6) == 0;
        boolean hold = random.nextInt(8) == 0;
        certain = true;
        Result result = persist(
                "apply",
                folder.toString(),
                "--yes",
                "--json",
                "-m",
                "" + stamp,
                "--overwrite=" + overwrite,
                "--hold=" + hold);
        if (hold && result.exit() == Exit.DONE) {
            result = persist(
                    "promote",
                    "" + Json.read(result.out(), MigrationReport.class).id());
        }
        attempts.add(new Attempt(edition, parent, overwrite, result, certain));
        if (result.exit() != Exit.DONE || random.nextInt(3) == 0) {
            export();
        }
    }

    private void export() throws IOException {
        folder = Files.createTempDirectory(home, "analyst");
        assertThat(persist("export", folder.toString()).exit()).isZero();
    }

    private Result persist(String... command) {
        Result result = cluster.shunt(command);
        for (int runs = 1; result.exit() == Exit.UNREACHABLE && runs < 10; runs++) {
            certain = false;
            result = cluster.shunt(command);
        }
        return result;
    }
}
