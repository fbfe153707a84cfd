package dev.shunt.audit.checks;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.shunt.audit.history.Claim;
import dev.shunt.audit.history.Event;
import dev.shunt.audit.history.History;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Judges a history against every promise. */
public final class Checker {
    private static final Pattern CLASS = Pattern.compile("\"class\":\"(\\w+)\"");
    private static final Pattern REFUSED_STEPS = Pattern.compile("\"refused_steps\":(\\d+)");
    private static final int EXAMPLES = 4;

    private final History history;
    private final Service service;
    private final Findings findings = new Findings();

    public Checker(History history) {
        this.history = history;
        var lanes = new Lanes(history);
        service = new Service(history, lanes);
        new Points(history, lanes, findings).check();
        new Contents(lanes, findings).check(history, new Versions(history, findings).check());
        new StoppedViews(history, lanes, findings).check();
        new Admissions(history, findings).check();
        new Holds(history, findings).check();
        new Tickets(history, findings).check();
        new Errors(history, findings).check();
        new SourceReads(history, findings).check();
        service.check(findings);
        for (Event.Complaint complaint : history.all(Event.Complaint.class)) {
            findings.add(Violation.Promise.SELF_REPAIR, complaint.text() + " at " + History.seconds(complaint.time()));
        }
    }

    public List<Violation> violations() {
        return findings.all();
    }

    /** Says how much was checked as well as what was wrong, as an idle run breaks no promise either. */
    public String report() {
        var lines = new StringJoiner("\n");
        Event.Run run = history.run();
        lines.add("Seed %d, %d nodes, %s under load"
                .formatted(run.seed(), run.nodes(), History.seconds(run.end() - run.start())));
        lines.add("Requests: " + count(history.all(Event.Request.class).stream().map(Checker::outcome)));
        lines.add("Answers compared: %d, of which stopped %d and held %d"
                .formatted(
                        answers(history.claims()),
                        answers(history.all(Event.StoppedRead.class)),
                        answers(history.all(Event.HeldRead.class))));
        lines.add("Backups compared: "
                + history.snapshots().stream()
                        .filter(read -> read.call().node() < 0)
                        .count());
        lines.add("Faults that began during: "
                + count(history.all(Event.Fault.class).stream().flatMap(fault -> underWay(fault.start()))));
        lines.add("Commands by exit code: "
                + count(history.all(Event.Migration.class).stream()
                        .flatMap(migration -> migration.commands().stream()
                                .map(command -> migration.kind() + " " + command.exit()))));
        lines.add("Tables migrated: " + count(inJournal(CLASS)));
        lines.add("Steps refused: "
                + inJournal(REFUSED_STEPS).mapToInt(Integer::parseInt).sum());
        lines.add(longest("to write", service.waitsToWrite()));
        lines.add(longest("to see a write", service.waitsToSee()));
        lines.add("Violations: "
                + count(violations().stream()
                        .map(violation -> violation.promise().name())));
        violations().stream()
                .collect(groupingBy(Violation::promise))
                .values()
                .forEach(alike -> alike.stream().limit(EXAMPLES).forEach(violation -> lines.add("  " + violation)));
        return lines.toString();
    }

    private static int answers(List<? extends Claim> claims) {
        return claims.stream().mapToInt(claim -> claim.answers().size()).sum();
    }

    /** The command that was running or had last ended, and the large copies in flight. */
    private Stream<String> underWay(long time) {
        Optional<String> command = history.all(Event.Migration.class).stream()
                .filter(migration -> migration.commands().getFirst().start() <= time)
                .reduce((_, later) -> later)
                .map(migration -> migration.kind().name());
        Stream<String> copies = history.all(Event.Write.class).stream()
                .filter(write ->
                        write.call().start() <= time && time <= write.call().end() && write.copies())
                .map(_ -> "COPY");
        return Stream.concat(command.stream(), copies.limit(1));
    }

    private String longest(String purpose, List<Service.Wait> waits) {
        var byLength = Comparator.comparingLong(Service.Wait::length);
        long end = history.run().end();
        return "Longest wait %s: %s; counting nodes with faults, %s"
                .formatted(
                        purpose,
                        service.owed(waits).stream()
                                .max(byLength)
                                .map(Object::toString)
                                .orElse("none"),
                        waits.stream()
                                .filter(wait -> wait.end() <= end)
                                .max(byLength)
                                .map(Object::toString)
                                .orElse("none"));
    }

    private Stream<String> inJournal(Pattern pattern) {
        return history.all(Event.Journal.class).stream()
                .flatMap(journal -> pattern.matcher(journal.output()).results())
                .map(match -> match.group(1));
    }

    private static String outcome(Event.Request request) {
        boolean copies = request instanceof Event.Write write && write.copies();
        return ((copies ? "Copy" : request.getClass().getSimpleName()) + " "
                        + request.call().outcome() + " " + request.call().sqlState())
                .strip();
    }

    private static Map<String, Long> count(Stream<String> names) {
        return names.collect(groupingBy(name -> name, TreeMap::new, counting()));
    }
}
