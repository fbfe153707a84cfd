package dev.shunt.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.topology.Format;
import dev.shunt.topology.NodeId;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class HelloTest {
    private static final Hello HELLO = new Hello(new UUID(1, 2), new NodeId(3), new NodeId(4));

    @Test
    void aPeerOfAnotherWireOrDiskFormatIsToldWhich() {
        assertThat(Hello.refusal(HELLO.toBytes())).isEmpty();
        assertThat(Hello.read(HELLO.toBytes())).isEqualTo(HELLO);
        assertThat(refusalWith(0, Format.WIRE.version() + 1)).contains("a newer release", "wire format");
        assertThat(refusalWith(Short.BYTES, Format.DISK.version() - 1)).contains("an older release", "disk format");
    }

    private static String refusalWith(int offset, int version) {
        return Hello.refusal(ByteBuffer.wrap(HELLO.toBytes())
                        .putShort(offset, (short) version)
                        .array())
                .orElseThrow();
    }
}
