package dev.shunt.log.raft;

import dev.shunt.log.trust.VoterSet;
import dev.shunt.trace.files.CheckedFiles;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Notices when Ratis forgets a change of voters that is in its log. It takes an append's configurations first, and drops them again if the append
 * then truncates the log. A repeated append drops those after its end. With the old voters it could win an election without a true majority.
 */
final class ConfigurationGuard {
    private volatile boolean sound = true;

    /** False during an append that may lose a configuration, and for good after one that has. */
    boolean isSound() {
        return sound;
    }

    <T> T around(RaftServer.Division division, List<LogEntryProto> entries, CheckedFiles.Io<T> append)
            throws IOException {
        var atRisk = new HashMap<TermIndex, VoterSet>();
        entries.stream()
                .filter(LogEntryProto::hasConfigurationEntry)
                .forEach(entry -> atRisk.put(TermIndex.valueOf(entry), RatisNames.voterSet(entry)));
        RaftConfiguration before = division.getRaftConf();
        if (!entries.isEmpty()
                && before.getLogEntryIndex() >= entries.getFirst().getIndex()) {
            Optional.ofNullable(division.getRaftLog().getTermIndex(before.getLogEntryIndex()))
                    .ifPresent(at -> atRisk.put(at, RatisNames.voterSet(before)));
        }
        if (atRisk.isEmpty() || !sound) {
            return append.run();
        }
        sound = false;
        T result = append.run();
        RaftConfiguration after = division.getRaftConf();
        sound = atRisk.entrySet().stream()
                .filter(each -> each.getKey().getIndex() > after.getLogEntryIndex()
                        && division.getRaftLog().contains(each.getKey()))
                .allMatch(each -> each.getValue().equals(RatisNames.voterSet(after)));
        return result;
    }
}
