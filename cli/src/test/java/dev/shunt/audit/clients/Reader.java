package dev.shunt.audit.clients;

import dev.shunt.audit.history.Call;
import dev.shunt.audit.history.Event.HeldRead;
import dev.shunt.audit.history.Event.Point;
import dev.shunt.audit.history.Event.Read;
import dev.shunt.audit.history.Event.StoppedRead;
import dev.shunt.audit.model.Answer;
import dev.shunt.audit.model.Probe;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Reads several views together with the point that they must agree with. */
final class Reader {
    private static final String POINT = "SELECT lane, seq, edition FROM point";
    private static final String WITNESS = "SELECT lane, seq, edition FROM witness WHERE lane >= 0";
    private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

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

    /** Reads the held version and the live one in one snapshot. */
    Read readHeld() {
        var points = new ArrayList<Point>();
        var held = new ArrayList<Point>();
        var answers = new EnumMap<Probe, Answer>(Probe.class);
        Call call = link.call(() -> {
            link.run(BEGIN);
            points.add(point(link.run(POINT)));
            held.add(point(link.run("SELECT lane, seq, edition FROM held.point")));
            for (Probe probe : someProbes(random.nextInt(4) == 0)) {
                answers.put(probe, Answer.of(link.run(probe.sql("held."))));
            }
            link.run("COMMIT");
        });
        held.forEach(point -> link.recorder().add(new HeldRead(call, points.getFirst(), point, answers)));
        return record(new Read(call, false, points, Map.of()));
    }

    private Read inOneTransaction(List<Probe> probes, boolean flush, int pauseMillis) {
        var points = new ArrayList<Point>();
        var answers = new EnumMap<Probe, Answer>(Probe.class);
        var stoppedAnswers = new EnumMap<Probe, Answer>(Probe.class);
        var named = new HashSet<Long>();
        var witnessed = new ArrayList<Point>();
        Call call = link.call(() -> {
            if (flush) {
                link.run("FLUSH");
            }
            link.run(BEGIN);
            points.add(point(link.run(POINT)));
            witnessed.add(point(link.run(WITNESS)));
            link.stoppedAt().ifPresentOrElse(named::add, () -> points.addAll(witnessed));
            Pause.millis(pauseMillis);
            for (Probe probe : probes) {
                Answer answer = Answer.of(link.run(probe.sql("")));
                link.stoppedAt().ifPresent(named::add);
                (link.stoppedAt().isPresent() ? stoppedAnswers : answers).put(probe, answer);
            }
            points.add(point(link.run(POINT)));
            link.run("COMMIT");
        });
        if (!named.isEmpty()) {
            link.recorder().add(new StoppedRead(call, points.getFirst(), witnessed.getFirst(), named, stoppedAnswers));
        }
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
