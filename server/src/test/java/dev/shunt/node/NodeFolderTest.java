package dev.shunt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.replica.files.Scratch;
import dev.shunt.security.tls.Credentials;
import dev.shunt.security.tls.CredentialsFolder;
import dev.shunt.testing.Shapes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.Peer;
import dev.shunt.transport.Founding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeFolderTest {
    private static final Founding FOUNDING = Founding.parse("known a b");

    @Test
    void givesBackTheShapeThatWasSavedOrNoneIfAnyByteIsDamaged(@TempDir Path path) throws IOException {
        var folder = new NodeFolder(path);
        ClusterShape shape = Shapes.withJoiner(Shapes.onHosts("abc"), 'd').with(new NodeId(1), MembershipState.REMOVED);
        assertThat(folder.shape()).isEmpty();
        folder.save(shape);
        assertThat(folder.shape()).contains(shape);

        byte[] bytes = Files.readAllBytes(path.resolve("shape"));
        for (int position = 0; position < bytes.length; position++) {
            byte[] damaged = bytes.clone();
            damaged[position] ^= 1;
            Files.write(path.resolve("shape"), damaged);
            assertThat(folder.shape()).isEmpty();
        }
    }

    @Test
    void anOperatorsFolderNamedImportHidesNoData(@TempDir Path path) throws IOException {
        NodeFolder folder = used(path, "abc");
        Files.writeString(Files.createDirectory(folder.staging()).resolve("orders.csv"), "1\n");

        assertThat(folder.hasLog()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "founding", "founding.copy"})
    void damageToOneFileOfTheIdentityIsMended(String name, @TempDir Path path) throws IOException {
        NodeFolder folder = used(path, "abc");
        byte[] sound = Files.readAllBytes(path.resolve(name));
        for (int position = 0; position < sound.length; position += 7) {
            byte[] damaged = sound.clone();
            damaged[position] ^= (byte) (position % 2 == 0 ? 0x80 : 1);
            Files.write(path.resolve(name), damaged);
            assertThat(folder.claim(settings(path, "abc", 0))).isEqualTo(FOUNDING);
        }
        Files.write(path.resolve(name), new byte[0]);
        assertThat(folder.claim(settings(path, "abc", 0))).isEqualTo(FOUNDING);
        assertThat(path.resolve(name)).hasBinaryContent(sound);
    }

    @Test
    void dataThatCannotBeIdentifiedIsSetAsideUnlessNoOtherNodeHasIt(@TempDir Path ofThree, @TempDir Path alone)
            throws IOException {
        used(ofThree, "abc");
        used(alone, "a");
        for (Path path : List.of(ofThree, alone)) {
            Files.writeString(path.resolve("founding"), "");
            Files.writeString(path.resolve("founding.copy"), "");
        }
        assertThat(new NodeFolder(ofThree).claim(settings(ofThree, "abc", 0))).isEqualTo(Founding.UNKNOWN);
        assertThat(ofThree.resolve("log")).doesNotExist();
        assertThat(ofThree).isDirectoryRecursivelyContaining("glob:**/unidentified-*/log");
        assertThat(new NodeFolder(alone).claim(settings(alone, "a", 0))).isInstanceOf(Founding.Known.class);
        assertThat(alone.resolve("log")).exists();
    }

    @Test
    void aFolderWhoseSoundCopiesAreOfANewerReleaseIsRefusedAndLeftAsItWas(@TempDir Path path) throws IOException {
        NodeFolder folder = used(path, "abc");
        var copies = List.of(new CheckedFile(path.resolve("founding")), new CheckedFile(path.resolve("founding.copy")));
        String newer = copies.getFirst().read().orElseThrow().replaceFirst("\\d+", "9999");
        for (CheckedFile copy : copies) {
            copy.write(newer);
        }

        assertThatThrownBy(() -> folder.claim(settings(path, "abc", 0)))
                .hasMessageContaining("is of a newer release: it has disk format 9999");
        for (CheckedFile copy : copies) {
            assertThat(copy.read()).contains(newer);
        }
        assertThat(folder.log()).exists();
    }

    @Test
    void aFolderThatHasLostItsFoundingIsSetAsideAndAnotherNodesIsRefused(@TempDir Path path) throws IOException {
        NodeFolder folder = used(path, "abc");
        assertThatThrownBy(() -> folder.claim(settings(path, "abc", 1))).hasMessageContaining("and not");
        Files.delete(path.resolve("founding"));
        Files.delete(path.resolve("founding.copy"));
        assertThatThrownBy(() -> folder.claim(settings(path, "abc", 1))).hasMessageContaining("and not");
        assertThat(folder.claim(settings(path, "abc", 0))).isEqualTo(Founding.UNKNOWN);
        assertThat(path).isDirectoryRecursivelyContaining("glob:**/unidentified-*/log");
    }

    @ParameterizedTest
    @ValueSource(strings = {"shards/shard-1", "loads/7-0", "shape", "users"})
    void soIsThatOfANodeThatNeverVotedAndHasNoLog(String data, @TempDir Path path) throws IOException {
        Files.createDirectories(path.resolve("shards/scratch"));
        Files.createDirectories(path.resolve("loads/scratch"));
        var folder = new NodeFolder(path);
        assertThat(folder.claim(settings(path, "abcd", 3))).isEqualTo(Founding.UNKNOWN);

        Files.delete(path.resolve("founding"));
        Files.delete(path.resolve("founding.copy"));
        Files.createFile(path.resolve(data));
        assertThat(folder.claim(settings(path, "abcd", 3))).isEqualTo(Founding.UNKNOWN);
        assertThat(path).isDirectoryRecursivelyContaining("glob:**/unidentified-*/" + data);
    }

    @Test
    void aSecuredNodeClosesItsFolderToOthers(@TempDir Path path, @TempDir Path keys) throws IOException {
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
        Credentials credentials = Credentials.read(new CredentialsFolder(keys).issue(List.of("127.0.0.1")));
        new NodeFolder(path).claim(settings(path, "a", 0, Optional.of(credentials)));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                .isEqualTo("rwx------");
    }

    @ParameterizedTest
    @ValueSource(strings = {"scratch/1/results.csv", "import/a.csv", "log/syslog", "users", "identity", "notes.txt"})
    void aFolderWithSomebodysFilesIsRefusedAndLeftAsItWas(String name, @TempDir Path path) throws IOException {
        Files.createDirectories(path.resolve(name).getParent());
        Files.writeString(path.resolve(name), "mine");

        assertThatThrownBy(new NodeFolder(path)::lock).hasMessageContaining("is no node's folder");
        assertThat(path.toFile().list()).hasSize(1);
        assertThat(path.resolve(name)).hasContent("mine");
    }

    @Test
    void theRootOfANewDiskIsTakenAndStaysTheNodes(@TempDir Path path) throws IOException {
        Files.createDirectory(path.resolve("lost+found"));
        Files.createFile(path.resolve("node.log"));
        new NodeFolder(path).lock().channel().close();
        NodeFolder folder = used(path, "abc");
        Path survey = Files.createDirectories(folder.scratch().resolve("survey"));

        folder.lock().channel().close();
        var _ = new Scratch(folder.scratch());
        assertThat(survey).exists();
    }

    @Test
    @ExpectedToFail(
            value =
                    "The flag can stay in the scripts of several nodes, and founds a second cluster if all their disks are missing",
            withExceptions = AssertionError.class)
    void oneOfSeveralRefusesASecondFirstStart(@TempDir Path path) throws IOException {
        ClusterShape shape = Shapes.onHosts("abc");
        var first = new NodeSettings(
                path,
                new NodeId(0),
                shape,
                shape.peers(),
                "127.0.0.1",
                Optional.empty(),
                Optional.empty(),
                true,
                false,
                false);
        NodeFolder folder = used(path, "abc");

        assertThatThrownBy(() -> folder.claim(first)).hasMessageContaining("without --first-start");
    }

    @Test
    void aSoleNodeRefusesASecondFirstStart(@TempDir Path path) throws IOException {
        ClusterShape shape = Shapes.onHosts("a");
        var first = new NodeSettings(
                path,
                new NodeId(0),
                shape,
                shape.peers(),
                "127.0.0.1",
                Optional.empty(),
                Optional.empty(),
                true,
                false,
                false);
        assertThat(new NodeFolder(path).claim(first)).isEqualTo(Founding.UNKNOWN);
        NodeFolder folder = used(path, "a");

        assertThatThrownBy(() -> folder.claim(first)).hasMessageContaining("without --first-start");
        assertThat(folder.claim(settings(path, "a", 0))).isEqualTo(FOUNDING);
    }

    @Test
    void peersKeepTheirNumbersWhenAJoinerIsLeftOut(@TempDir Path path) throws IOException {
        NodeFolder folder = used(path, "a");
        ClusterShape grown = Shapes.onHosts("a")
                .withJoiner(new Peer(new NodeId(1), "b", "b", 1))
                .withJoiner(new Peer(new NodeId(2), "c", "c", 1));
        folder.save(grown);
        Peer founder = grown.peers().getFirst();
        List<Peer> moved = List.of(founder, new Peer(new NodeId(1), "d", "d", 1));

        assertThat(folder.renumber(List.of(founder, new Peer(new NodeId(1), "c", "c", 1)), founder.id()))
                .containsExactly(founder, grown.peers().getLast());
        assertThat(folder.renumber(moved, founder.id())).isEqualTo(moved);
    }

    private static NodeFolder used(Path path, String hosts) throws IOException {
        var folder = new NodeFolder(path);
        assertThat(folder.claim(settings(path, hosts, 0))).isEqualTo(Founding.UNKNOWN);
        new FolderIdentity(folder, settings(path, hosts, 0)).save(FOUNDING);
        Files.createDirectory(folder.log());
        return folder;
    }

    private static NodeSettings settings(Path path, String hosts, int node) {
        return settings(path, hosts, node, Optional.empty());
    }

    private static NodeSettings settings(Path path, String hosts, int node, Optional<Credentials> credentials) {
        ClusterShape shape = Shapes.onHosts(hosts);
        return new NodeSettings(
                path,
                new NodeId(node),
                shape,
                shape.peers(),
                "127.0.0.1",
                Optional.empty(),
                credentials,
                false,
                false,
                false);
    }

    @Test
    void aFolderThatWasClaimedUnderALocaleWithOtherDigitsIsStillItsNodes(@TempDir Path path) throws IOException {
        NodeFolder folder = used(path, "abc");
        var founding = new CheckedFile(path.resolve("founding"));
        founding.write(
                founding.read().orElseThrow().replace("format 6", "format ٦").replace("3 founders", "٣ founders"));

        assertThat(folder.claim(settings(path, "abc", 0))).isEqualTo(FOUNDING);
    }
}
