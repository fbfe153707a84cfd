package dev.shunt.audit.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shunt.audit.model.Answer;
import dev.shunt.audit.model.Change;
import dev.shunt.audit.model.Graph;
import dev.shunt.audit.model.Probe;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** One line of a record. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Event {
    sealed interface Request extends Event {
        Call call();
    }

    /**
     * A transaction. A lane is a series of them, one at a time, over keys that no other lane writes; it ends with the
     * first whose outcome is unknown. Each also stores its {@code seq} as the lane's head, and adds a receipt.
     */
    record Write(Call call, int lane, int seq, List<Change> changes) implements Request {
        public boolean copies() {
            return changes.stream().anyMatch(Change.CopyOrders.class::isInstance);
        }
    }

    /** A transaction on the origin of a source, acknowledged at {@code end}, and the digest of the origin's rows after it. */
    record OriginWrite(int seq, long end, String digest) implements Event {}

    /**
     * What a node showed of the source's rows.
     *
     * @param lag what the view's lag was said to be, just before it was read
     * @param digests those of the table and of the view, from the statement that gave {@code seq}
     * @param last whether the origin had long stopped writing
     */
    record SourceRead(Call call, String state, long lag, int seq, List<String> digests, boolean last)
            implements Request {}

    /** An increment that is its own transaction, and the value that it returned. */
    record Ticket(Call call, long number) implements Request {}

    /** One snapshot. If it failed, this holds what came back before. A flushed read came after {@code FLUSH}. */
    record Read(Call call, boolean flushed, List<Point> points, Map<Probe, Answer> answers) implements Request, Claim {
        @Override
        public Point point() {
            return points.getFirst();
        }
    }

    /**
     * The answers of a read that came with the warning 01U01, and the commit points that the warnings named. The point is
     * what {@code witness} showed, and {@code fresh} is that of the rest of the read.
     */
    record StoppedRead(Call call, Point fresh, Point point, Set<Long> named, Map<Probe, Answer> answers)
            implements Event, Claim {}

    /** What a read found in the schema {@code held}, and its point outside it. */
    record HeldRead(Call call, Point live, Point point, Map<Probe, Answer> answers) implements Event, Claim {}

    /** The heads of all lanes. They determine the base tables, as the edition determines the views. */
    record Point(long seenAt, int edition, Map<Integer, Integer> heads) {
        public int head(int lane) {
            return heads.getOrDefault(lane, 0);
        }

        public long size() {
            return heads.values().stream().mapToLong(Integer::longValue).sum();
        }

        public boolean includes(Point other) {
            return other.heads.entrySet().stream().allMatch(head -> head(head.getKey()) >= head.getValue());
        }
    }

    /** Commands that overlapped, and then the live edition and the number of the cluster's newest migration. */
    record Migration(Kind kind, List<Command> commands, int liveAfter, long newestAfter) implements Event {
        public enum Kind {
            APPLY,
            REVERT,
            /** The command was killed and run again. */
            ATTACH,
            CANCEL,
            /** Two different graphs at once. */
            RACE,
            FAILING_ROW,
            DATA_LOSS,
            BAD_INPUT,
            /** With limits that it may or may not fit. */
            REBUILD,
            CANCELLED_REBUILD,
            /** A rebuild with a limit that it cannot fit. */
            OVER_BUDGET,
            HOLD,
            /** Another graph, during a hold. */
            BLOCKED,
            PROMOTE,
            /** The cancel that ends a hold. It asks for the graph that is live. */
            DISCARD
        }
    }

    /** A command that asked for a graph. It was run again for as long as it said that the cluster was out of reach. */
    record Command(Graph graph, long start, long end, int runs, int exit, String output) {
        public static final int REFUSED = 3;
        private static final Pattern CLASS_WITH_WORK = Pattern.compile("\"class\":\"(?!metadata)");

        /** As a change does that goes back to a retained version. Such a one fits every limit. */
        public boolean touchedNoRow() {
            return exit == 0
                    && output.contains("\"work\":[]")
                    && !CLASS_WITH_WORK.matcher(output).find();
        }

        public boolean overlaps(Call call) {
            return start <= call.end() && call.start() <= end;
        }
    }

    /** A time in which these nodes owe no service. The others do. */
    record Fault(String name, long start, long end, Set<Integer> nodes) implements Event {}

    /** A time in which these nodes run, but have no majority that can be trusted. */
    record Minority(long start, long end, Set<Integer> nodes) implements Event {}

    /** The cluster did not repair itself as it should. */
    record Complaint(long time, String text) implements Event {}

    /** What {@code shunt history --json} printed in the end. */
    record Journal(String output) implements Event {}

    /** The time under load. After it, each node owes a flushed read of everything. */
    record Run(long seed, int nodes, long start, long end) implements Event {}
}
