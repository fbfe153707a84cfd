package dev.shunt.protocol;

import java.util.List;

/**
 * What one node's clients have under way, and the coordinator must not take from them.
 *
 * @param lockHolders the open transactions that have asked for locks
 */
public record ClientWork(long incarnation, Retention retention, List<Long> openLoads, List<Long> lockHolders) {
    public static ClientWork of(ToWorker.Report report) {
        return new ClientWork(
                report.incarnation(),
                report.retention(),
                report.openLoads(),
                report.lockHolders().orElse(List.of()));
    }
}
