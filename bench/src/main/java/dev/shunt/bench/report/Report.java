package dev.shunt.bench.report;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that a run found. It is also what {@code --json} prints.
 *
 * @param costs of the first build and of each change
 * @param readsAfterSwap of each change
 * @param steady the traffic before the first change
 * @param changing the traffic from the first change until just after the last
 * @param application present if the run had readers
 * @param usage known only for nodes that the run started
 */
public record Report(
        Setup setup,
        Load load,
        List<String> changes,
        List<Times> times,
        List<Cost> costs,
        List<ReadsAfterSwap> readsAfterSwap,
        Phase steady,
        Phase changing,
        Optional<Usage> usage,
        Optional<Application> application,
        Answers answers) {
    public record Setup(String workload, long rows, int rate, int nodes, long seed) {}

    /**
     * @param seconds 0, as is the rate, if the rows were there already
     * @param buildSeconds what the first build of all views then took
     * @param fullestNodeBytes the largest folder of a local node after that build
     */
    public record Load(double seconds, double rowsPerSecond, double buildSeconds, Optional<Long> fullestNodeBytes) {}

    /** A read of each view that the change edited or added: of all its values if {@code whole}, or of its first rows. */
    public record ReadsAfterSwap(String change, boolean whole, List<ViewRead> views) {}

    public record ViewRead(String view, double seconds) {}

    /** One system's seconds for the first build, and for each change. The summaries are of the changes alone. */
    public record Times(
            String system, double firstBuild, List<Double> seconds, double median, double worst, double total) {
        public static Times of(String system, double firstBuild, List<Double> seconds) {
            double[] sorted =
                    seconds.stream().mapToDouble(Double::doubleValue).sorted().toArray();
            int count = sorted.length;
            return count == 0
                    ? new Times(system, firstBuild, seconds, 0, 0, 0)
                    : new Times(
                            system,
                            firstBuild,
                            seconds,
                            (sorted[(count - 1) / 2] + sorted[count / 2]) / 2,
                            sorted[count - 1],
                            Arrays.stream(sorted).sum());
        }
    }

    /**
     * @param lowestChangesPerSecond over any ten seconds
     * @param heldRate whether writers got 99% of the rate that was asked for, and 95% in every ten seconds
     * @param acknowledgement from when each transaction was due
     */
    public record Phase(
            double seconds,
            double changesPerSecond,
            double lowestChangesPerSecond,
            boolean heldRate,
            Latency lag,
            Latency acknowledgement,
            Latency pointRead,
            Latency rangeRead) {}

    /**
     * @param shareWithRows of the many clients' lookups
     * @param singleReads Shunt's, and then a peer's
     */
    public record Application(
            int clients, Lookups steady, Lookups changing, double shareWithRows, List<SingleReads> singleReads) {}

    /** Each is timed from when it was sent. Clients that fall behind show in the rate. */
    public record Lookups(double perSecond, Latency latency) {}

    public record SingleReads(String system, List<SingleRead> reads) {}

    /** @param digest of its first few answers */
    public record SingleRead(String name, double medianMillis, int digest) {}

    public record Latency(int samples, double p50Millis, double p99Millis, double worstMillis) {}

    /** The cores are averages over the steady phase. Resident memory is that of the largest node. */
    public record Usage(
            double nodeCores,
            Map<String, Double> coresByKind,
            double driverCores,
            long peakResidentBytes,
            long peakDiskBytes,
            long diskReadBytes) {}

    /** {@code failedReads} met an error that a client may retry, so they are not wrong. */
    public record Answers(
            long invariantsChecked,
            long failedReads,
            List<ReadFailure> readFailures,
            int tablesVerified,
            List<String> wrong) {}

    public record ReadFailure(String reason, long reads) {}

    /** If not, the times to live were taken under less traffic than the setup names. */
    public boolean heldRate() {
        return steady.heldRate && (changes.isEmpty() || changing.heldRate);
    }

    public Report withPeer(Times peer) {
        List<Times> more = Stream.concat(times.stream(), Stream.of(peer)).toList();
        return new Report(
                setup, load, changes, more, costs, readsAfterSwap, steady, changing, usage, application, answers);
    }

    /** A read whose answers differ from the peer's is wrong. */
    public Report withPeerReads(SingleReads peer) {
        Application own = application.orElseThrow();
        List<SingleRead> reads = own.singleReads.getFirst().reads;
        var both = new Application(
                own.clients, own.steady, own.changing, own.shareWithRows, List.of(own.singleReads.getFirst(), peer));
        return new Report(
                        setup,
                        load,
                        changes,
                        times,
                        costs,
                        readsAfterSwap,
                        steady,
                        changing,
                        usage,
                        Optional.of(both),
                        answers)
                .withVerified(
                        answers.tablesVerified,
                        IntStream.range(0, reads.size())
                                .filter(i -> reads.get(i).digest != peer.reads.get(i).digest)
                                .mapToObj(i -> peer.system + " gives other rows for: " + reads.get(i).name)
                                .toList());
    }

    public Report withVerified(int tables, List<String> differences) {
        List<String> wrong =
                Stream.concat(answers.wrong.stream(), differences.stream()).toList();
        var verified = new Answers(answers.invariantsChecked, answers.failedReads, answers.readFailures, tables, wrong);
        return new Report(
                setup, load, changes, times, costs, readsAfterSwap, steady, changing, usage, application, verified);
    }
}
