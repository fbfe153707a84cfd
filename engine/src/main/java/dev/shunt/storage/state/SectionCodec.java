package dev.shunt.storage.state;

import dev.shunt.batch.BatchShape;
import dev.shunt.batch.Combine;
import dev.shunt.batch.RowOrder;
import dev.shunt.dataflow.StoreId;
import dev.shunt.trace.Run;
import dev.shunt.trace.Space;
import dev.shunt.trace.Trace;
import dev.shunt.trace.WidenedRun;
import dev.shunt.trace.files.FileRun;
import dev.shunt.trace.files.RunFile;
import dev.shunt.trace.files.SavedRun;
import dev.shunt.value.ByteReader;
import dev.shunt.value.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** The bytes of a {@link Manifest.Section}: some spaces, each with its note, and the shapes and the runs of its traces. */
final class SectionCodec {
    private SectionCodec() {}

    /** All their runs must be in files. A file's name is written where it first comes, and then its number. */
    static byte[] encode(Map<Space, SpaceContents> spaces) {
        var out = new ByteWriter();
        var files = new HashMap<String, Integer>();
        spaces.forEach((space, contents) -> {
            out.writeSignedVarLong(space.store().number());
            writeText(space.purpose(), out);
            out.writeByte(contents.note().isPresent() ? 1 : 0);
            contents.note().ifPresent(note -> writeBytes(note, out));
            out.writeVarLong(contents.traces().size());
            contents.traces().forEach((name, trace) -> {
                writeText(name, out);
                writeShape(trace.shape(), out);
                out.writeVarLong(trace.runs().size());
                trace.runs().forEach(run -> writeRun(run, files, out));
            });
        });
        return out.toByteArray();
    }

    /** From feature level 6 on, a number that no file has yet stands for a widened run, whose two parts follow. */
    private static void writeRun(Run run, Map<String, Integer> files, ByteWriter out) {
        if (run instanceof WidenedRun widened) {
            out.writeVarLong(files.size() + 1L);
            out.writeVarLong(widened.narrowerWidth());
            out.writeVarLong(widened.width());
            writeRun(widened.narrower(), files, out);
            writeRun(widened.further(), files, out);
            return;
        }
        SavedRun saved = ((FileRun) run).saved();
        out.writeVarLong(files.getOrDefault(saved.file().name(), files.size()));
        if (files.putIfAbsent(saved.file().name(), files.size()) == null) {
            writeText(saved.file().name(), out);
        }
        saved.write(out);
    }

    private static Supplier<Run> readRun(
            ByteReader in, List<RunFile> files, Function<String, RunFile> fileNamed, Function<SavedRun, Run> opener) {
        int file = in.readVarInt();
        if (file > files.size()) {
            int narrowerWidth = in.readVarInt();
            int width = in.readVarInt();
            Supplier<Run> narrower = readRun(in, files, fileNamed, opener);
            Supplier<Run> further = readRun(in, files, fileNamed, opener);
            return () -> new WidenedRun(narrower.get(), further.get(), narrowerWidth, width);
        }
        if (file == files.size()) {
            files.add(fileNamed.apply(readText(in)));
        }
        SavedRun saved = SavedRun.read(files.get(file), in);
        return () -> opener.apply(saved);
    }

    /** A space's runs are opened only when it is asked for, as the files of one that a later section has too may be gone. */
    static Map<Space, Supplier<SpaceContents>> decode(
            byte[] bytes, Function<String, RunFile> fileNamed, Function<SavedRun, Run> opener) {
        var in = new ByteReader(bytes);
        var files = new ArrayList<RunFile>();
        var spaces = new LinkedHashMap<Space, Supplier<SpaceContents>>();
        while (in.hasRemaining()) {
            var space = new Space(new StoreId((int) in.readSignedVarLong()), readText(in));
            Optional<byte[]> note = in.readByte() == 0 ? Optional.empty() : Optional.of(in.readBytes(in.readVarInt()));
            var traces = new LinkedHashMap<String, Supplier<Trace>>();
            for (int count = in.readVarInt(); count > 0; count--) {
                String name = readText(in);
                BatchShape shape = readShape(in);
                var runs = new ArrayList<Supplier<Run>>();
                for (int left = in.readVarInt(); left > 0; left--) {
                    runs.add(readRun(in, files, fileNamed, opener));
                }
                traces.put(
                        name,
                        () -> new Trace(shape, runs.stream().map(Supplier::get).toList()));
            }
            spaces.put(space, () -> {
                var opened = new LinkedHashMap<String, Trace>();
                traces.forEach((name, trace) -> opened.put(name, trace.get()));
                return new SpaceContents(opened, note);
            });
        }
        return spaces;
    }

    private static void writeShape(BatchShape shape, ByteWriter out) {
        out.writeVarLong(shape.order().parts().size());
        for (RowOrder.Part part : shape.order().parts()) {
            out.writeVarLong(
                    switch (part) {
                        case RowOrder.Key key ->
                            8L * key.column() + (key.descending() ? 2 : 0) + (key.nullsFirst() ? 1 : 0);
                        case RowOrder.Exact(int column) -> 8L * column + 4;
                        case RowOrder.Width(int columns) -> 8L * columns + 5;
                    });
        }
        out.writeVarLong(shape.width());
        out.writeVarLong(shape.partitionWidth());
        out.writeVarLong(shape.keyWidth());
        out.writeVarLong(shape.spread());
        out.writeVarLong(
                switch (shape.combine()) {
                    case Combine.AddWeights() -> 0;
                    case Combine.KeepLatest() -> 1;
                    case Combine.AddTotals(int columns) -> 2L + columns;
                });
    }

    private static BatchShape readShape(ByteReader in) {
        var parts = new RowOrder.Part[in.readVarInt()];
        for (int index = 0; index < parts.length; index++) {
            int code = in.readVarInt();
            parts[index] = switch (code % 8) {
                case 4 -> new RowOrder.Exact(code / 8);
                case 5 -> new RowOrder.Width(code / 8);
                default -> new RowOrder.Key(code / 8, (code & 2) != 0, (code & 1) != 0);
            };
        }
        int width = in.readVarInt();
        int partitionWidth = in.readVarInt();
        int keyWidth = in.readVarInt();
        int spread = in.readVarInt();
        int code = in.readVarInt();
        Combine combine = switch (code) {
            case 0 -> new Combine.AddWeights();
            case 1 -> new Combine.KeepLatest();
            default -> new Combine.AddTotals(code - 2);
        };
        return new BatchShape(new RowOrder(List.of(parts)), width, partitionWidth, combine, keyWidth, spread);
    }

    private static void writeBytes(byte[] bytes, ByteWriter out) {
        out.writeVarLong(bytes.length);
        out.writeBytes(bytes);
    }

    private static void writeText(String text, ByteWriter out) {
        writeBytes(text.getBytes(StandardCharsets.UTF_8), out);
    }

    private static String readText(ByteReader in) {
        return new String(in.readBytes(in.readVarInt()), StandardCharsets.UTF_8);
    }
}
