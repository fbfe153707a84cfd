package dev.shunt.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.testing.Shapes;
import dev.shunt.topology.ClusterShape;
import dev.shunt.topology.MembershipState;
import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFolderTest {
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
}
