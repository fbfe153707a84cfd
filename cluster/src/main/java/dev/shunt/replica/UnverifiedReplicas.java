package dev.shunt.replica;

import dev.shunt.replica.files.Disk;
import dev.shunt.replica.files.Scratch;
import dev.shunt.replica.local.Replica;
import dev.shunt.replica.local.Resources;
import dev.shunt.storage.CheckpointId;
import dev.shunt.topology.NodeId;
import dev.shunt.topology.ShardId;
import dev.shunt.transport.Endpoint;
import dev.shunt.transport.Transport;
import dev.shunt.value.Since;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of a folder that may be another cluster's, whose checkpoints have the same numbers. The node counts as not having
 * them, so it is sent a copy from any node that does. Where all holders are in doubt, they compare their contents, and take their
 * replicas back if all are the same. A last copy has nothing to be compared with, so the folder's other replicas are compared in its
 * place. One is deleted only once the cluster has a copy of it.
 */
final class UnverifiedReplicas {
    static final String FOLDER = "unverified";

    private static final Logger LOG = LoggerFactory.getLogger(UnverifiedReplicas.class);

    /** It is asked at every feature level. A node that does not know it has no replica in doubt, and can be copied from. */
    @Since(3)
    private static final Endpoint<Question, Answer> DIGEST =
            new Endpoint<>("replica.digest", Question.class, Answer.class);

    /** The same, but a replica that was never in doubt is read too. */
    @Since(3)
    private static final Endpoint<Question, Answer> ANY_DIGEST =
            new Endpoint<>("replica.any-digest", Question.class, Answer.class);

    private final Transport transport;
    private final Resources resources;
    private final Function<ShardId, Replica> inUse;
    private final Map<ShardId, Replica> replicas = new ConcurrentSkipListMap<>();
    private final Map<Question, CompletableFuture<String>> digests = new ConcurrentHashMap<>();
    private final Map<Question, String> takenBack = new ConcurrentHashMap<>();
    private final Map<Question, CompletableFuture<String>> digestsInUse = new ConcurrentHashMap<>();
    private final Set<String> warnings = new HashSet<>();
    /** Whether each has answered the last question, and so runs this release. */
    private final Map<NodeId, Boolean> answered = new ConcurrentHashMap<>();

    private long lastCopySinceNanos;
    private boolean hasLastCopy;
    /** While one may be a last copy, the others are the evidence for or against it. */
    private volatile boolean keepsAll = true;

    record Question(ShardId shard, CheckpointId checkpoint) {}

    /** A holder gives no digest while it is reading, or if its replica was never in doubt. Either way the asker waits. */
    record Answer(boolean holds, Optional<String> digest) {}

    UnverifiedReplicas(Transport transport, Resources resources, Function<ShardId, Replica> inUse) {
        this.transport = transport;
        this.resources = resources;
        this.inUse = inUse;
        transport.serve(DIGEST, (_, question) -> CompletableFuture.completedFuture(answer(question)));
        transport.serve(ANY_DIGEST, (_, question) -> CompletableFuture.completedFuture(answerOfAny(question)));
    }

    /** A shard that has one already keeps the replica that it has been sent since. */
    static void setAside(Path folder) throws IOException {
        for (Path replica : DiskReplicas.shardFoldersIn(folder).values()) {
            Path aside = folder.resolve(FOLDER).resolve(replica.getFileName());
            if (!Files.exists(aside)) {
                Disk.createFolder(aside.getParent());
                Disk.move(replica, aside);
                Disk.flush(folder);
            }
        }
    }

    CompletableFuture<Void> recover(ShardId shard, Path folder) {
        var replica = new Replica(folder, resources);
        replicas.put(shard, replica);
        return replica.recover();
    }

    Set<ShardId> present() {
        return replicas.keySet();
    }

    /** An earlier release could not read a report that lists them. */
    Set<ShardId> toldTo(NodeId node, CheckpointId checkpoint) {
        return node.equals(transport.self()) || answered.getOrDefault(node, false) ? holding(checkpoint) : Set.of();
    }

    private Set<ShardId> holding(CheckpointId checkpoint) {
        var shards = new TreeSet<ShardId>();
        replicas.forEach((shard, replica) -> {
            if (replica.holds(checkpoint)) {
                shards.add(shard);
            }
        });
        return shards;
    }

    /**
     * Blocks, and is for one thread.
     *
     * @param grace how long a last copy waits for nodes that may only be slow to start
     */
    void review(CheckpointId recorded, List<NodeId> nodes, Duration grace) throws InterruptedException {
        if (recorded.equals(CheckpointId.ORIGIN)) {
            return;
        }
        var polls = new TreeMap<ShardId, DigestPoll>();
        for (ShardId shard : holding(recorded)) {
            if (!inUse.apply(shard).holds(recorded)) {
                polls.put(
                        shard, new DigestPoll(transport, DIGEST, new Question(shard, recorded), nodes, answered::put));
            }
        }
        if (polls.isEmpty()) {
            answered.clear();
        }
        for (DigestPoll poll : polls.values()) {
            attempt(poll.question().shard(), () -> compare(poll));
        }
        List<Question> lastCopies = polls.values().stream()
                .filter(DigestPoll::findsNoHolder)
                .map(DigestPoll::question)
                .toList();
        if (!hasLastCopy) {
            lastCopySinceNanos = System.nanoTime();
        }
        hasLastCopy = !lastCopies.isEmpty();
        // A node of an earlier release cannot say whether it has another, so this may yet turn out to be the last.
        keepsAll = polls.values().stream()
                .anyMatch(poll -> !poll.awaitsADigest() && poll.digests().isEmpty());
        if (!keepsAll) {
            discardReplaced(recorded);
        } else if (hasLastCopy
                && System.nanoTime() - lastCopySinceNanos >= grace.toNanos()
                && othersVouch(recorded, nodes)) {
            for (Question each : lastCopies) {
                attempt(each.shard(), () -> takeBack(each));
            }
        }
    }

    private void discardReplaced(CheckpointId recorded) throws InterruptedException {
        for (Map.Entry<ShardId, Replica> each : replicas.entrySet()) {
            attempt(each.getKey(), () -> {
                // A deposed coordinator may have told of an old checkpoint.
                if (inUse.apply(each.getKey()).holds(recorded)
                        && !each.getValue().holdings().get().goesBeyond(recorded)) {
                    discard(each.getKey()).get();
                }
            });
        }
    }

    CompletableFuture<Void> discard(ShardId shard) {
        Replica replica = replicas.get(shard);
        return replica == null || keepsAll
                ? CompletableFuture.completedFuture(null)
                : replica.discard().thenRun(() -> replicas.remove(shard));
    }

    List<CompletableFuture<Void>> close() {
        return replicas.values().stream().map(Replica::close).toList();
    }

    private void compare(DigestPoll poll) throws IOException, InterruptedException, ExecutionException {
        if (poll.awaitsADigest()) {
            return;
        }
        if (poll.digests().isEmpty()) {
            warnOnce("The replica of %s is unverified, and no node of this release that is up has another"
                    .formatted(poll.question().shard()));
        } else if (agrees(poll)) {
            takeBack(poll.question());
        }
    }

    /** Whether each replica here is the same as all others of its shard. One of them must not be empty, as any cluster's may be. */
    private boolean othersVouch(CheckpointId recorded, List<NodeId> nodes) throws InterruptedException {
        List<DigestPoll> polls = holding(recorded).stream()
                .map(shard ->
                        new DigestPoll(transport, ANY_DIGEST, new Question(shard, recorded), nodes, answered::put))
                .toList();
        if (polls.stream().anyMatch(poll -> poll.awaitsADigest() || !poll.isUnderstood())) {
            return false;
        }
        boolean vouched = false;
        try {
            for (DigestPoll poll : polls) {
                if (!poll.digests().isEmpty()) {
                    if (!agrees(poll)) {
                        return false;
                    }
                    vouched |= !replica(poll.question()).isEmpty(recorded).get();
                }
            }
        } catch (ExecutionException | RuntimeException e) {
            warnOnce("The unverified replicas cannot be compared: " + e);
            return false;
        }
        if (!vouched) {
            warnOnce("No other replica in this folder shows whose it is, so an unverified last copy is not used");
        }
        return vouched;
    }

    private boolean agrees(DigestPoll poll) throws InterruptedException, ExecutionException {
        Map<NodeId, String> holders = poll.digests();
        holders.put(transport.self(), ownDigest(poll.question()));
        if (Set.copyOf(holders.values()).size() == 1) {
            return true;
        }
        warnOnce("The replicas of %s differ, so a folder is another cluster's. Start that node with an empty one: %s"
                .formatted(poll.question().shard(), holders));
        return false;
    }

    private void takeBack(Question question) throws IOException, InterruptedException, ExecutionException {
        try (Scratch.Place copy = resources.scratch().newPlace()) {
            replica(question).exportDatabase(copy.path(), question.checkpoint()).get();
            Disk.flush(copy.path());
            takenBack.put(question, ownDigest(question));
            inUse.apply(question.shard())
                    .takeIfBehind(copy, question.checkpoint())
                    .get();
        }
        LOG.info("The replica of {} is verified, and is used again", question.shard());
    }

    private Answer answer(Question question) {
        Replica replica = replicas.get(question.shard());
        if (inUse.apply(question.shard()).holds(question.checkpoint())) {
            return new Answer(true, Optional.ofNullable(takenBack.get(question)));
        } else if (replica == null || !replica.holds(question.checkpoint())) {
            return new Answer(false, Optional.empty());
        }
        return answerWith(digestOf(question, replica, digests));
    }

    private Answer answerOfAny(Question question) {
        Replica replica = inUse.apply(question.shard());
        return replica.holds(question.checkpoint()) && !takenBack.containsKey(question)
                ? answerWith(digestOf(question, replica, digestsInUse))
                : answer(question);
    }

    private static Answer answerWith(CompletableFuture<String> digest) {
        return new Answer(
                true, Optional.ofNullable(digest.exceptionally(_ -> null).getNow(null)));
    }

    private Replica replica(Question question) {
        return Objects.requireNonNull(replicas.get(question.shard()), "it was discarded");
    }

    private String ownDigest(Question question) throws InterruptedException, ExecutionException {
        return digestOf(question, replica(question), digests).get();
    }

    private static CompletableFuture<String> digestOf(
            Question question, Replica replica, Map<Question, CompletableFuture<String>> cache) {
        return cache.compute(
                question,
                (_, known) -> known == null || known.isCompletedExceptionally()
                        ? replica.digest(question.checkpoint())
                        : known);
    }

    private void attempt(ShardId shard, Task task) throws InterruptedException {
        try {
            task.run();
        } catch (IOException | ExecutionException | RuntimeException e) {
            warnOnce("The unverified replica of %s cannot be used: %s".formatted(shard, e));
        }
    }

    private void warnOnce(String warning) {
        if (warnings.add(warning)) {
            LOG.warn(warning);
        }
    }

    private interface Task {
        void run() throws IOException, InterruptedException, ExecutionException;
    }
}
