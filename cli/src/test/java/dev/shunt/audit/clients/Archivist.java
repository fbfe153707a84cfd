package dev.shunt.audit.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.ZstdInputStream;
import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Call.Outcome;
import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.Recorder;
import dev.shunt.audit.model.Answer;
import dev.shunt.audit.model.Probe;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Takes backups, and records each as a flushed read of the tables, since it makes the same promises. */
record Archivist(Launcher launcher, Recorder recorder, Random random) {
    /** A backup has no one node or connection. */
    private static final int NOWHERE = -1;

    private static final Pattern EDITION = Pattern.compile("(\\d+) AS edition");
    private static final List<Probe> TABLES = List.of(Probe.COUNTERS, Probe.ACCOUNTS, Probe.ORDERS);

    /** The exits that a backup may have, as the errors of a read that mean the same. */
    private static final Map<Integer, String> STATES = Map.of(3, "40001", 5, "57P03");

    void backUp() {
        Pause.millis(random.nextInt(10_000));
        long start = recorder.now();
        Path folder = launcher.folder().resolve("backup-" + start).toAbsolutePath();
        Launcher.Running backup = launcher.start("backup", folder.toString());
        int exit = backup.exit();
        if (exit != 0) {
            String state = STATES.getOrDefault(exit, "exit " + exit);
            var call = new Call(NOWHERE, NOWHERE, start, recorder.now(), Outcome.FAILED, state, backup.output());
            recorder.add(new Read(call, true, List.of(), Map.of()));
            return;
        }
        try {
            recorder.add(read(folder, new Call(NOWHERE, NOWHERE, start, recorder.now(), Outcome.DONE, "", "")));
            delete(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Read read(Path folder, Call call) throws IOException {
        JsonNode manifest =
                new ObjectMapper().readTree(folder.resolve("manifest.json").toFile());
        var heads = new HashMap<Integer, Integer>();
        for (String row : rows(folder, manifest, "heads")) {
            String[] values = row.split("\\|", -1);
            heads.put(Integer.valueOf(values[0]), Integer.valueOf(values[1]));
        }
        var answers = new EnumMap<Probe, Answer>(Probe.class);
        for (Probe table : TABLES) {
            answers.put(table, Answer.of(rows(folder, manifest, table.relation())));
        }
        Matcher edition = EDITION.matcher(manifest.at("/contents/graph").toString());
        var point = new Point(call.end(), edition.find() ? Integer.parseInt(edition.group(1)) : 0, heads);
        return new Read(call, true, List.of(point), answers);
    }

    private static List<String> rows(Path folder, JsonNode manifest, String table) throws IOException {
        var rows = new ArrayList<String>();
        for (JsonNode piece : manifest.get("pieces")) {
            if (piece.get("table").asText().equals(table)) {
                try (var lines = new ZstdInputStream(
                        Files.newInputStream(folder.resolve(piece.get("file").asText())))) {
                    new String(lines.readAllBytes(), UTF_8)
                            .lines()
                            .forEach(line -> rows.add(line.replace("\\N", "").replace('\t', '|')));
                }
            }
        }
        return rows;
    }

    private static void delete(Path folder) throws IOException {
        try (var files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        Files.delete(folder);
    }
}
