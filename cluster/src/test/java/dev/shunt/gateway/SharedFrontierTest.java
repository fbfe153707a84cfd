package dev.shunt.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.database.CommitPoint;
import dev.shunt.protocol.EpochId;
import dev.shunt.protocol.Publication;
import dev.shunt.protocol.ToCoordinator.FindFrontier;
import dev.shunt.protocol.ToCoordinator.Frontier;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedFrontierTest implements CallsOnly {
    private record Question(Object request, CompletableFuture<Frontier> answer) {}

    private final BlockingQueue<Question> questions = new LinkedBlockingQueue<>();
    private final CoordinatorLink link = new CoordinatorLink(this);
    private final SharedFrontier frontiers = new SharedFrontier(link);

    @BeforeEach
    void meetTheCoordinator() {
        link.learn(new NodeId(1));
    }

    @Test
    void readsShareOnlyAQuestionThatWasSentAfterTheyCame() throws Exception {
        CompletableFuture<Frontier> first = frontiers.join();
        Question onItsWay = questions.take();
        List<CompletableFuture<Frontier>> later = List.of(frontiers.join(), frontiers.join());
        assertThat(questions).isEmpty();

        onItsWay.answer.complete(at(5));
        assertThat(first).isCompletedWithValue(at(5));
        assertThat(later).noneMatch(CompletableFuture::isDone);

        CompletableFuture<Frontier> last = frontiers.join();
        questions.take().answer.complete(at(6));
        assertThat(later).extracting(CompletableFuture::join).containsOnly(at(6));
        assertThat(last).isNotDone();
    }

    @Test
    void aReadThatAwaitsItsWriteAsksAloneAndHoldsUpNoOther() throws Exception {
        for (FindFrontier request :
                List.of(FindFrontier.latest(new CommitPoint(9), false), FindFrontier.flushOnly(CommitPoint.START))) {
            CompletableFuture<Frontier> writer = find(request);
            Question own = questions.take();
            assertThat(own.request).isEqualTo(request);
            CompletableFuture<Frontier> reader = find(FindFrontier.latest(CommitPoint.START, false));
            questions.take().answer.complete(at(5));
            assertThat(reader.get()).isEqualTo(at(5));
            own.answer.complete(at(9));
            assertThat(writer.get()).isEqualTo(at(9));
        }
    }

    @Test
    void readsAskTheNextCoordinatorWhenTheirsIsReplaced() throws Exception {
        CompletableFuture<Frontier> read = find(FindFrontier.latest(CommitPoint.START, false));
        Question stale = questions.take();
        CompletableFuture<Frontier> waiting = frontiers.join();
        link.learn(new NodeId(2));
        assertThat(waiting).failsWithin(Duration.ofMinutes(1));
        stale.answer.complete(at(5));
        questions.take().answer.complete(at(7));
        assertThat(read.get()).isEqualTo(at(7));
    }

    private CompletableFuture<Frontier> find(FindFrontier request) {
        return CompletableFuture.supplyAsync(() -> frontiers.find(request), Thread.ofVirtual()::start);
    }

    private static Frontier at(long point) {
        return new Frontier(
                new Publication(
                        EpochId.NONE, new CommitPoint(point), 0, List.of(), Optional.empty(), List.of(), List.of()),
                List.of());
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q request) {
        var question = new Question(request, new CompletableFuture<>());
        questions.add(question);
        return question.answer.thenApply(endpoint.reply()::cast);
    }
}
