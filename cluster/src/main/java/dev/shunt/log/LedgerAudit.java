package dev.shunt.log;

import dev.shunt.log.raft.LogMessages;
import dev.shunt.log.raft.LogMessages.Digest;
import dev.shunt.log.raft.RaftVoter;
import dev.shunt.log.trust.VoterSet;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this voter has made something else of the log than the others, through a bug, another build or bad memory.
 * The leader marks the log now and then, and the voters compare their ledgers' digests at the last mark. It belongs to one thread.
 */
final class LedgerAudit {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerAudit.class);
    private static final int TICKS_BETWEEN_QUESTIONS = 5;

    private final Transport transport;
    private volatile Duration interval = Duration.ofSeconds(10);
    private Optional<Round> round = Optional.empty();
    private volatile boolean inDoubt;
    private long ticks;
    private long ticksSinceMark;

    /** The comparison of one digest of this voter's. */
    private static final class Round {
        final Digest own;
        /** Of the same mark, or of a later one, after which there is no point in asking again. */
        final Map<NodeId, Digest> answers = new ConcurrentHashMap<>();

        final Set<NodeId> beingAsked = ConcurrentHashMap.newKeySet();
        boolean reported;

        Round(Digest own) {
            this.own = own;
        }

        Set<NodeId> thoseWith(Digest digest) {
            return answers.keySet().stream()
                    .filter(node -> answers.get(node).equals(digest))
                    .collect(Collectors.toCollection(TreeSet::new));
        }
    }

    LedgerAudit(Transport transport) {
        this.transport = transport;
    }

    void markEvery(Duration time) {
        interval = time;
    }

    /** Whether some voter's ledger was found to differ from this one's, and no majority has agreed with this one since. Safe from any thread. */
    boolean isInDoubt() {
        return inDoubt;
    }

    /** To be called at each tick. True if a majority of the voters has a ledger that this one's differs from. */
    boolean isOutvoted(RaftVoter voter) {
        VoterSet voters = voter.voterSet();
        if (++ticksSinceMark * Member.TICK_MILLIS >= interval.toMillis()
                && voter.leads()
                && voters.all().size() > 1) {
            ticksSinceMark = 0;
            voter.markForDigest(inDoubt);
        }
        round = voter.digest()
                .map(own -> round.filter(current -> current.own.equals(own)).orElseGet(() -> new Round(own)));
        if (round.isEmpty()) {
            return false;
        }
        if (++ticks % TICKS_BETWEEN_QUESTIONS == 0) {
            voters.all().forEach(node -> ask(node, round.get()));
        }
        boolean outvoted = judge(round.get(), voters);
        // One that is outvoted gives this ledger up.
        inDoubt = !outvoted && staysInDoubt(round.get(), voters);
        return outvoted;
    }

    private boolean staysInDoubt(Round current, VoterSet voters) {
        Set<NodeId> agreeing = current.thoseWith(current.own);
        agreeing.add(transport.self());
        return (inDoubt || current.reported) && !voters.hasMajorityIn(agreeing);
    }

    private void ask(NodeId node, Round current) {
        if (!node.equals(transport.self()) && !current.answers.containsKey(node) && current.beingAsked.add(node)) {
            var _ = transport.call(node, LogMessages.DIGEST, current.own).whenComplete((theirs, _) -> {
                if (theirs != null && theirs.at().reaches(current.own.at())) {
                    current.answers.put(node, theirs);
                }
                current.beingAsked.remove(node);
            });
        }
    }

    private static boolean judge(Round current, VoterSet voters) {
        for (Digest theirs : current.answers.values()) {
            if (!theirs.contradicts(current.own)) {
                continue;
            }
            Set<NodeId> others = current.thoseWith(theirs);
            if (voters.hasMajorityIn(others)) {
                LOG.error(
                        "At entry {} this node's ledger differs from that of {}, who are a majority. It takes no further part"
                                + " until it has copied theirs. Please report this, with the files in log/damaged",
                        theirs.at().index(),
                        others);
                return true;
            } else if (!current.reported) {
                current.reported = true;
                LOG.error(
                        "At entry {} the ledger of {} differs from this node's. Until a majority agrees with one, neither serves as the coordinator."
                                + " A voter that differs from a majority will copy theirs. If there can be none, see docs/outages.md",
                        theirs.at().index(),
                        others);
            }
        }
        return false;
    }
}
