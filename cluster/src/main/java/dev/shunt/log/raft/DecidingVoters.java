package dev.shunt.log.raft;

import dev.shunt.log.trust.VoterSet;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;

/**
 * The voters that may still decide something. A new leader's first entry names only the new voters of a move, even if the
 * move was never committed, and the old ones can go on without it. A leader appends nothing more until that entry is
 * committed, so only first entries leave a doubt.
 */
final class DecidingVoters {
    private DecidingVoters() {}

    /** Empty if the log is just being changed. */
    static Optional<VoterSet> of(RaftConfiguration configuration, RaftLog log) {
        VoterSet named = RatisNames.voterSet(configuration);
        long committed = log.getLastCommittedIndex();
        long newest = configuration.getLogEntryIndex();
        // Of an odd number, the witnesses are a majority, and so meet the old voters anyway.
        if (!named.isEven()) {
            return Optional.of(named);
        }
        try {
            for (long index = newest; index > committed; index--) {
                LogEntryProto entry = log.get(index);
                if (entry == null
                        || (index == newest && !RatisNames.voterSet(entry).equals(named))) {
                    return Optional.empty();
                } else if (!entry.hasConfigurationEntry()) {
                    continue;
                } else if (!RatisNames.voterSet(entry).equals(named)) {
                    return Optional.of(RatisNames.voterSet(entry));
                } else if (sharesTerm(entry, log, index - 1) || sharesTerm(entry, log, index + 1)) {
                    break;
                }
            }
            return Optional.of(named);
        } catch (RaftLogIOException _) {
            return Optional.empty();
        }
    }

    private static boolean sharesTerm(LogEntryProto entry, RaftLog log, long index) {
        TermIndex neighbour = index < 0 ? null : log.getTermIndex(index);
        return neighbour != null && neighbour.getTerm() == entry.getTerm();
    }
}
