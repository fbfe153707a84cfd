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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of a folder that may be another cluster's, whose checkpoints have the same numbers. The node counts as not having
 * them, so it is sent a copy from any node that does. Where all holders are in doubt, they compare their contents, and take their
 * replicas back if there are at least two and all are the same. One is deleted only once the cluster has a copy in its place.
 */
final class UnverifiedReplicas {
    static final String FOLDER = "unverified";

    private static final Logger LOG = LoggerFactory.getLogger(UnverifiedReplicas.class);
    private static final long PATIENCE_SECONDS = 5;

    /** It is asked at every feature level. A node that does not know it has no replica in doubt, and can be copied from. */
    @Since(2)
    private static final Endpoint<Question, Answer> DIGEST =
            new Endpoint<>("replica.digest", Question.class, Answer.class);

    private final Transport transport;
    private final Resources resources;
    private final Function<ShardId, Replica> inUse;
    private final Map<ShardId, Replica> replicas = new ConcurrentSkipListMap<>();
    private final Map<Question, CompletableFuture<String>> digests = new ConcurrentHashMap<>();
    private final Map<Question, String> takenBack = new ConcurrentHashMap<>();
    private final Set<String> warnings = new HashSet<>();

    record Question(ShardId shard, CheckpointId checkpoint) {}

    /** A holder gives no digest while it is reading, or if its replica was never in doubt. Either way the asker waits. */
    record Answer(boolean holds, Optional<String> digest) {}

    UnverifiedReplicas(Transport transport, Resources resources, Function<ShardId, Replica> inUse) {
        this.transport = transport;
        this.resources = resources;
        this.inUse = inUse;
        transport.serve(DIGEST, (_, question) -> CompletableFuture.completedFuture(answer(question)));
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

    /** Blocks, and is for one thread. */
    void review(CheckpointId recorded, List<NodeId> nodes) throws InterruptedException {
        if (recorded.equals(CheckpointId.ORIGIN)) {
            return;
        }
        var questions = new HashMap<Question, Map<NodeId, CompletableFuture<Answer>>>();
        replicas.forEach((shard, replica) -> {
            var question = new Question(shard, recorded);
            if (replica.holds(recorded) && !inUse.apply(shard).holds(recorded)) {
                questions.put(question, askOthers(question, nodes));
            }
        });
        for (Map.Entry<ShardId, Replica> each : replicas.entrySet()) {
            var question = new Question(each.getKey(), recorded);
            try {
                if (questions.containsKey(question)) {
                    compare(question, each.getValue(), questions.get(question));
                }
                // A deposed coordinator may have told of an old checkpoint.
                if (inUse.apply(each.getKey()).holds(recorded)
                        && !each.getValue().holdings().get().goesBeyond(recorded)) {
                    discard(each.getKey()).get();
                }
            } catch (IOException | ExecutionException | RuntimeException e) {
                warnOnce("The unverified replica of %s cannot be used: %s".formatted(each.getKey(), e));
            }
        }
    }

    CompletableFuture<Void> discard(ShardId shard) {
        Replica replica = replicas.get(shard);
        return replica == null
                ? CompletableFuture.completedFuture(null)
                : replica.discard().thenRun(() -> replicas.remove(shard));
    }

    List<CompletableFuture<Void>> close() {
        return replicas.values().stream().map(Replica::close).toList();
    }

    private Map<NodeId, CompletableFuture<Answer>> askOthers(Question question, List<NodeId> nodes) {
        var answers = new TreeMap<NodeId, CompletableFuture<Answer>>();
        nodes.stream()
                .filter(node -> !node.equals(transport.self()))
                .forEach(node -> answers.put(
                        node,
                        transport
                                .call(node, DIGEST, question)
                                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                                .exceptionally(_ -> new Answer(false, Optional.empty()))));
        return answers;
    }

    private void compare(Question question, Replica replica, Map<NodeId, CompletableFuture<Answer>> answers)
            throws IOException, InterruptedException, ExecutionException {
        var holders = new TreeMap<NodeId, String>();
        for (Map.Entry<NodeId, CompletableFuture<Answer>> each : answers.entrySet()) {
            Answer answer = each.getValue().get();
            if (answer.holds() && answer.digest().isEmpty()) {
                return;
            }
            answer.digest().ifPresent(digest -> holders.put(each.getKey(), digest));
        }
        if (holders.isEmpty()) {
            warnOnce("The replica of %s is unverified, and waits for another node that holds it"
                    .formatted(question.shard()));
            return;
        }
        String own = digestOf(question, replica).get();
        if (holders.values().stream().allMatch(own::equals)) {
            takeBack(question, replica, own);
        } else {
            holders.put(transport.self(), own);
            warnOnce(
                    "The unverified replicas of %s differ, so a folder is another cluster's. Start that node with an empty one: %s"
                            .formatted(question.shard(), holders));
        }
    }

    private void takeBack(Question question, Replica replica, String digest)
            throws IOException, InterruptedException, ExecutionException {
        try (Scratch.Place copy = resources.scratch().newPlace()) {
            replica.exportDatabase(copy.path(), question.checkpoint()).get();
            Disk.flush(copy.path());
            takenBack.put(question, digest);
            inUse.apply(question.shard())
                    .takeIfBehind(copy, question.checkpoint())
                    .get();
        }
        LOG.info("The replica of {} is the same as the others', and is used again", question.shard());
    }

    private Answer answer(Question question) {
        Replica replica = replicas.get(question.shard());
        if (inUse.apply(question.shard()).holds(question.checkpoint())) {
            return new Answer(true, Optional.ofNullable(takenBack.get(question)));
        } else if (replica == null || !replica.holds(question.checkpoint())) {
            return new Answer(false, Optional.empty());
        }
        return new Answer(
                true,
                Optional.ofNullable(
                        digestOf(question, replica).exceptionally(_ -> null).getNow(null)));
    }

    private CompletableFuture<String> digestOf(Question question, Replica replica) {
        return digests.compute(
                question,
                (_, known) -> known == null || known.isCompletedExceptionally()
                        ? replica.digest(question.checkpoint())
                        : known);
    }

    private void warnOnce(String warning) {
        if (warnings.add(warning)) {
            LOG.warn(warning);
        }
    }
}
