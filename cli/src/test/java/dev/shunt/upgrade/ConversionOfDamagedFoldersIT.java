package dev.shunt.upgrade;

import static dev.shunt.testing.Eventually.eventually;
import static dev.shunt.upgrade.OldCluster.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.node.CheckedFile;
import dev.shunt.testing.ReleaseFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConversionOfDamagedFoldersIT {
    private static final List<String> FOUNDINGS = List.of("founding", "founding.copy");

    @TempDir
    private Path folder;

    private OldCluster old;

    @BeforeEach
    void unpack() throws IOException {
        old = new OldCluster(ReleaseFixture.OF_3E0D3305, folder);
    }

    @AfterEach
    void stop() {
        old.close();
    }

    @Test
    void aFolderOfATwinClusterIsRefused() throws IOException {
        for (String name : FOUNDINGS) {
            var file = new CheckedFile(old.folderOf(2).resolve(name));
            file.write(file.read().orElseThrow().replaceAll("\t.*", "\tknown another"));
        }

        assertRefused(ALL, old.folderOf(2).toString(), "of another cluster");
    }

    @Test
    void anOperatorsFolderNamedImportIsKept() throws IOException {
        Path imports = Files.createDirectory(old.folderOf(1).resolve("import"));
        Path file = Files.writeString(imports.resolve("orders.csv"), "1\n");

        assertRefused(new int[] {1}, imports + ". Move that elsewhere");
        assertThat(file).hasContent("1");
    }

    @Test
    void anotherNodesFolderIsRefused() throws IOException {
        Files.move(old.folderOf(1), folder.resolve("aside"));
        Files.move(old.folderOf(2), old.folderOf(1));

        assertRefused(new int[] {1}, old.folderOf(1).toString(), "it holds node-2");
    }

    @Test
    void aFolderThatNoLongerSaysWhoseItIsIsRefused() throws IOException {
        for (String name : FOUNDINGS) {
            damage(old.folderOf(0).resolve(name));
        }

        assertRefused(new int[] {0}, old.folderOf(0).resolve("founding") + " is damaged");
    }

    @Test
    void aFolderOfTheFirstReleaseIsRefused() throws IOException {
        for (String name : FOUNDINGS) {
            Files.delete(old.folderOf(0).resolve(name));
        }
        Path identity = old.folderOf(0).resolve("identity");
        Files.writeString(identity, Files.readString(identity).replace("format 5", "format 4"));

        assertRefused(new int[] {0}, old.folderOf(0).toString(), "disk format 4", "Back it up");
    }

    @Test
    void aShardThatIsDamagedOnAllNodesIsRefused() throws IOException {
        for (int node : ALL) {
            damageAll(old.folderOf(node).resolve("shards/shard-1"), ".sst");
        }

        assertRefused(ALL, "shard 1", old.folderOf(0).resolve("shards/shard-1").toString());
    }

    @Test
    void aLogThatIsDamagedOnAllNodesIsRefused() throws IOException {
        for (int node : ALL) {
            damageAll(old.folderOf(node).resolve("log"), "");
        }

        assertRefused(ALL, "lack a sound log; here, ");
    }

    @Test
    void damageThatOtherNodesMakeUpForLosesNothing() throws IOException {
        damageAll(old.folderOf(0).resolve("log"), "");
        damageAll(old.folderOf(0).resolve("loads"), "");
        damageAll(old.folderOf(1).resolve("shards"), ".sst");

        old.start(ALL);

        old.awaitConverted(ALL);
        old.checks().awaitChecksums(old.checks().expected().tables());
        eventually(() -> assertThat(old.cluster().status().nodes())
                .allMatch(node -> node.up() && node.voter() && node.replicasBehind() == 0));
    }

    private void assertRefused(int[] nodes, String... words) throws IOException {
        Map<Path, Integer> before = old.oldFiles(ALL);

        old.start(nodes);

        assertThat(old.awaitRefusal()).contains(words);
        old.killAll();
        assertThat(old.oldFiles(ALL)).isEqualTo(before);
    }

    private static void damageAll(Path folder, String suffix) throws IOException {
        for (Path file : OldCluster.filesIn(folder)) {
            if (file.toString().endsWith(suffix)) {
                damage(file);
            }
        }
    }

    private static void damage(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        for (int place = 20; place < bytes.length; place += 500) {
            bytes[place] ^= 0x5A;
        }
        Files.write(file, bytes);
    }
}
