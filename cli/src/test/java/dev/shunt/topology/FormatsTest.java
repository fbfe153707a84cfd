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
import dev.shunt.value.Since;
import dev.shunt.value.Timestamp;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
        compare(
                format.name().toLowerCase(Locale.ROOT),
                "version " + format.version(),
                shapes(format, Format.FIRST_FEATURE_LEVEL));
    }

    @Test
    void aFeatureLevelKeepsWhatItAdded() throws IOException {
        for (int level = Format.FIRST_FEATURE_LEVEL + 1; level <= Format.featureLevel(); level++) {
            var changed = new TreeSet<String>();
            for (Format format : Format.values()) {
                SortedSet<String> lines = shapes(format, level);
                lines.removeAll(shapes(format, level - 1));
                changed.addAll(lines);
            }
            compare("level-" + level, "feature level " + level, changed);
        }
    }

    @Test
    void additionsAreOptionalAndOfALevelThatThisReleaseSupports() {
        List<Field> fields = CLASSES.stream()
                .flatMap(type -> Stream.of(type.getDeclaredFields()))
                .toList();
        assertThat(Stream.<AnnotatedElement>concat(CLASSES.stream(), fields.stream()))
                .filteredOn(element -> !RecordShapes.existsAt(Format.featureLevel(), element))
                .isEmpty();
        assertThat(fields)
                .filteredOn(field -> field.isAnnotationPresent(Since.class) && !Modifier.isStatic(field.getModifiers()))
                .allMatch(field -> field.getType() == Optional.class);
    }

    private static void compare(String name, String heading, SortedSet<String> shapes) throws IOException {
        Path file = FOLDER.resolve(name + ".txt");
        var now = new ArrayList<>(List.of(heading));
        now.addAll(shapes);
        // Saves writing the file by hand; there is no gain to measure. Off, so that a changed format fails the test.
        // Turn it on once you have changed one on purpose. See journal/formats.md and CONTRIBUTING.md.
        if (Boolean.getBoolean("formats.update")
                && !(Files.exists(file) && Files.readAllLines(file).contains(heading))) {
            Files.write(file, now);
        }
        assertThat(difference(Files.readAllLines(file), now))
                .as(
                        "If main does not have %s yet, delete it and run: mvn test -Dtest=FormatsTest -Dformats.update."
                                + " Otherwise see \"Changing a format\" in CONTRIBUTING.md",
                        file)
                .isEmpty();
    }

    private static String difference(List<String> before, List<String> now) {
        return Stream.concat(
                        before.stream().filter(line -> !now.contains(line)).map(line -> "\n- " + line),
                        now.stream().filter(line -> !before.contains(line)).map(line -> "\n+ " + line))
                .collect(Collectors.joining());
    }

    private static SortedSet<String> shapes(Format format, int level) {
        return switch (format) {
            case DISK -> onDisk(level);
            case WIRE -> onTheWire(level);
            case COMMANDS ->
                RecordShapes.of(
                        level,
                        Procedures.all().stream()
                                .flatMap(procedure -> Stream.<Class<?>>of(procedure.request(), procedure.reply())));
            case BACKUP ->
                RecordShapes.of(
                        level,
                        Stream.concat(Stream.of("backup.Manifest"), POSITIONS.stream())
                                .map(FormatsTest::named));
        };
    }

    private static SortedSet<String> onDisk(int level) {
        SortedSet<String> lines = RecordShapes.of(
                level,
                Stream.concat(
                                Stream.of(
                                        "engine.changelog.ShardChangelog$Note",
                                        "ledger.Entry",
                                        "ledger.Entry$Abridged",
                                        "ledger.Ledger$Saved",
                                        "storage.checkpoint.Manifest"),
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
    private static SortedSet<String> onTheWire(int level) {
        List<Endpoint<?, ?>> endpoints = CLASSES.stream()
                .flatMap(type -> Stream.of(type.getDeclaredFields()))
                .filter(field -> field.getType() == Endpoint.class && Modifier.isStatic(field.getModifiers()))
                .filter(field -> RecordShapes.existsAt(level, field))
                .<Endpoint<?, ?>>map(field -> (Endpoint<?, ?>)
                        ReflectionSupport.tryToReadFieldValue(field, null).getOrThrow(IllegalStateException::new))
                .toList();
        SortedSet<String> lines = RecordShapes.of(
                level,
                Stream.concat(
                        endpoints.stream()
                                .flatMap(endpoint -> Stream.<Class<?>>of(endpoint.request(), endpoint.reply())),
                        Stream.of(
                                        "protocol.VersionLayout$Edits",
                                        "protocol.EncodedFlow$FlowOverStores",
                                        "rehearsal.EngineExercise",
                                        "transport.Failure")
                                .map(FormatsTest::named)));
        lines.removeAll(onDisk(level));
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
