package dev.shunt.gateway;

import dev.shunt.database.Database.TableKeys;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.protocol.ChangeBlock;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.protocol.ToWorker;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Transport;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Asks the leaders which keys have rows at one epoch. A key is known by its place among those of all the tables. */
final class KeyQuestions {
    /** @param stores the one to look in for each table */
    record Where(EpochId epoch, List<NodeId> leaders, List<StoreId> stores) {
        static Where at(Frontier frontier, List<StoreId> stores) {
            return new Where(frontier.publication().epoch(), frontier.leaders(), stores);
        }
    }

    private record Question(ChangeBlock.Builder keys, IntArrayList places) {}

    private final Where where;
    private final Map<NodeId, Question> questions = new HashMap<>();
    private final Map<NodeId, CompletableFuture<boolean[]>> answers = new HashMap<>();

    KeyQuestions(Transport transport, Where where, List<TableKeys> tables, IntPredicate wanted) {
        this.where = where;
        int shards = where.leaders.size();
        int place = 0;
        for (int table = 0; table < tables.size(); table++) {
            for (byte[] bytes : tables.get(table).keys()) {
                if (wanted.test(place)) {
                    RowChange key = RowChange.delete(where.stores.get(table), bytes);
                    Question question = questions.computeIfAbsent(
                            where.leaders.get(key.shard(shards)),
                            _ -> new Question(new ChangeBlock.Builder(), new IntArrayList()));
                    question.keys.add(key);
                    question.places.add(place);
                }
                place++;
            }
        }
        questions.forEach((node, question) -> answers.put(
                node,
                transport.call(
                        node, ToWorker.FIND_KEYS, new ToWorker.FindKeys(where.epoch, shards, question.keys.build()))));
    }

    Where where() {
        return where;
    }

    /** Fills in the places that are null, all of which must have been wanted. */
    void complete(Boolean[] present, Predicate<NodeId> isRelieved) throws InterruptedException, ExecutionException {
        for (Map.Entry<NodeId, Question> asked : questions.entrySet()) {
            IntArrayList places = asked.getValue().places;
            boolean[] answer = null;
            for (int i = 0; i < places.size(); i++) {
                if (present[places.getInt(i)] == null) {
                    answer = answer == null
                            ? ShardReplies.await(asked.getKey(), answers.get(asked.getKey()), isRelieved)
                            : answer;
                    present[places.getInt(i)] = answer[i];
                }
            }
        }
    }
}
