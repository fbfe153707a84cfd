package dev.shunt.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import dev.shunt.admin.Procedures;
import dev.shunt.dataflow.Partitioner;
import dev.shunt.testing.MainClasses;
import dev.shunt.transport.Endpoint;
import dev.shunt.value.Date;
import dev.shunt.value.Interval;
import dev.shunt.value.KeyCodec;
import dev.shunt.value.RowCodec;
import dev.shunt.value.Timestamp;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Holds each format to the shapes in {@code cli/src/test/formats}, under the number that they were written with. It sees
 * records, and samples of keys and rows. Whoever changes another hand-written layout must raise the number unprompted.
 */
class FormatsTest {
    private static final Path FOLDER = Path.of("cli/src/test/formats");
    private static final List<String> POSITIONS =
            List.of("sources.sink.SourceRecord", "sources.postgres.Position", "sources.kafka.Offsets");
    private static final List<Class<?>> CLASSES =
            MainClasses.ALL.stream().<Class<?>>map(JavaClass::reflect).toList();

    @ParameterizedTest
    @EnumSource
    void aShapeChangesOnlyWithItsFormatsNumber(Format format) throws IOException {
        Path file = FOLDER.resolve(format.name().toLowerCase(Locale.ROOT) + ".txt");
        String heading = "version " + format.version();
        var now = new ArrayList<>(List.of(heading));
        now.addAll(shapes(format));
        if (Boolean.getBoolean("formats.update")
                && !(Files.exists(file) && Files.readAllLines(file).contains(heading))) {
            Files.write(file, now);
        }
        assertThat(difference(Files.readAllLines(file), now))
                .as(
                        "Raise Format.%s by one, unless you have, and run: mvn test -Dtest=FormatsTest -Dformats.update",
                        format)
                .isEmpty();
    }

    private static String difference(List<String> before, List<String> now) {
        return Stream.concat(
                        before.stream().filter(line -> !now.contains(line)).map(line -> "\n- " + line),
                        now.stream().filter(line -> !before.contains(line)).map(line -> "\n+ " + line))
                .collect(Collectors.joining());
    }

    private static SortedSet<String> shapes(Format format) {
        return switch (format) {
            case DISK -> onDisk();
            case WIRE -> onTheWire();
            case COMMANDS ->
                RecordShapes.of(Procedures.all().stream()
                        .flatMap(procedure -> Stream.<Class<?>>of(procedure.request(), procedure.reply())));
            case BACKUP ->
                RecordShapes.of(Stream.concat(Stream.of("backup.Manifest"), POSITIONS.stream())
                        .map(FormatsTest::named));
        };
    }

    private static SortedSet<String> onDisk() {
        SortedSet<String> lines = RecordShapes.of(Stream.concat(
                        Stream.of("ledger.Entry", "ledger.Ledger$Saved", "storage.disk.CheckpointManifest"),
                        POSITIONS.stream())
                .map(FormatsTest::named));
        Object[] row = {
            null,
            true,
            7L,
            -1L << 40,
            0.5,
            new BigDecimal("-12.50"),
            new BigDecimal("1e40"),
            "é",
            new Date(3),
            new Timestamp(4),
            new Interval(5, 6, 7)
        };
        byte[] key = KeyCodec.encode(row);
        lines.add("a row: " + HexFormat.of().formatHex(RowCodec.encode(row)));
        lines.add("a key: " + HexFormat.of().formatHex(key));
        lines.add("its shard: " + Partitioner.shardOf(key, key.length, 1000));
        return lines;
    }

    /** Peers compare their disk formats too, so what is in that need not count twice. */
    private static SortedSet<String> onTheWire() {
        List<Endpoint<?, ?>> endpoints = CLASSES.stream()
                .flatMap(type -> Stream.of(type.getDeclaredFields()))
                .filter(field -> field.getType() == Endpoint.class && Modifier.isStatic(field.getModifiers()))
                .<Endpoint<?, ?>>map(field -> (Endpoint<?, ?>)
                        ReflectionSupport.tryToReadFieldValue(field, null).getOrThrow(IllegalStateException::new))
                .toList();
        SortedSet<String> lines = RecordShapes.of(Stream.concat(
                endpoints.stream().flatMap(endpoint -> Stream.<Class<?>>of(endpoint.request(), endpoint.reply())),
                Stream.of("protocol.VersionLayout$Edits", "transport.Failure").map(FormatsTest::named)));
        lines.removeAll(onDisk());
        endpoints.forEach(endpoint -> lines.add("%s takes %s, gives %s"
                .formatted(
                        endpoint.name(),
                        endpoint.request().getSimpleName(),
                        endpoint.reply().getSimpleName())));
        return lines;
    }

    private static Class<?> named(String name) {
        return CLASSES.stream()
                .filter(type -> type.getName().equals("dev.shunt." + name))
                .findFirst()
                .orElseThrow();
    }
}
