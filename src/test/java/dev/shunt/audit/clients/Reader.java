package dev.shunt.audit.clients;

import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.model.Answer;
import dev.shunt.audit.model.Probe;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Reads several views together with the point that they must agree with. */
final class Reader {
    private static final String POINT = "SELECT lane, seq, edition FROM point";

    /** Only views whose columns are the same in every edition. */
    private static final String ONE_STATEMENT = """
            SELECT 'POINT', concat(lane, '|', seq, '|', edition) FROM point
            UNION ALL SELECT 'PROGRESS', concat(lane, '|', commits, '|', total) FROM progress
            UNION ALL SELECT 'COUNTERS', concat(id, '|', total) FROM counters
            UNION ALL SELECT 'REGIONAL', concat(region, '|', orders, '|', cells) FROM regional
            UNION ALL SELECT 'LEADERS', concat(region, '|', orders) FROM leaders""";

    private final Link link;
    private final Random random;

    Reader(Link link, Random random) {
        this.link = link;
        this.random = random;
    }

    void readBriskly() {
        if (random.nextInt(3) == 0) {
            inOneTransaction(someProbes(false), random.nextInt(4) == 0, 0);
        } else {
            inOneStatement();
        }
        Pause.millis(50 + random.nextInt(100));
    }

    /** Holds a snapshot over swaps and failovers. Being idle, it can also ask a node that froze a while ago. */
    void readSlowly() {
        Pause.millis(random.nextInt(6000));
        inOneTransaction(someProbes(true), false, random.nextInt(3000));
    }

    Read readEverything() {
        return inOneTransaction(List.of(Probe.values()), true, 0);
    }

    Read inOneStatement() {
        var points = new ArrayList<Point>();
        var answers = new EnumMap<Probe, Answer>(Probe.class);
        Call call = link.call(() -> {
            List<String> rows = link.run(ONE_STATEMENT);
            points.add(point(tagged(rows, "POINT")));
            for (Probe probe : List.of(Probe.PROGRESS, Probe.COUNTERS, Probe.REGIONAL, Probe.LEADERS)) {
                answers.put(probe, Answer.of(tagged(rows, probe.name())));
            }
        });
        return record(new Read(call, false, points, answers));
    }

    private Read inOneTransaction(List<Probe> probes, boolean flush, int pauseMillis) {
        var points = new ArrayList<Point>();
        var answers = new EnumMap<Probe, Answer>(Probe.class);
        Call call = link.call(() -> {
            if (flush) {
                link.run("FLUSH");
            }
            link.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
            points.add(point(link.run(POINT)));
            Pause.millis(pauseMillis);
            for (Probe probe : probes) {
                answers.put(probe, Answer.of(link.run(probe.sql())));
            }
            points.add(point(link.run(POINT)));
            link.run("COMMIT");
        });
        return record(new Read(call, flush, points, answers));
    }

    private List<Probe> someProbes(boolean largeOnes) {
        var probes = new ArrayList<>(List.of(Probe.values()));
        probes.removeIf(probe -> (probe.hasARowPerOrder() && !largeOnes) || random.nextBoolean());
        return probes;
    }

    private Read record(Read read) {
        link.recorder().add(read);
        return read;
    }

    private static List<String> tagged(List<String> rows, String tag) {
        return rows.stream()
                .filter(row -> row.startsWith(tag + "|"))
                .map(row -> row.substring(tag.length() + 1))
                .toList();
    }

    /** Mixed editions, a lane shown twice and an empty view all give edition 0, which was never applied. */
    private Point point(List<String> rows) {
        Map<Integer, Integer> heads = new HashMap<>();
        var editions = new ArrayList<Integer>();
        for (String row : rows) {
            String[] values = row.split("\\|", -1);
            heads.put(Integer.valueOf(values[0]), Integer.valueOf(values[1]));
            editions.add(Integer.valueOf(values[2]));
        }
        boolean coherent = editions.stream().distinct().count() == 1 && heads.size() == rows.size();
        return new Point(link.recorder().now(), coherent ? editions.getFirst() : 0, heads);
    }
}
