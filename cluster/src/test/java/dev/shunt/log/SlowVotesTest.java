package dev.shunt.log;

import static dev.shunt.testing.BrokenPromise.promised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.log.raft.LogMessages;
import dev.shunt.testing.Eventually;
import dev.shunt.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A voter flushes three times before it answers a candidate. Here each flush takes a second. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowVotesTest {
    @TempDir
    Path folder;

    private final AtomicInteger votes = new AtomicInteger();

    @Test
    void aLeaderIsElectedInTheEnd() throws IOException {
        try (var rig = new LogRig(folder, 3, 3)) {
            rig.writeLittle();
            rig.assertHealthy(0, 1, 2);
            rig.stop(0, 1, 2);
            rig.wiring = this::withSlowVotes;

            rig.start(0, 1, 2);
            Eventually.eventually(
                    () -> assertThat(hasHadALeader(rig) || votes.get() >= 8).isTrue());

            promised(() -> assertThat(hasHadALeader(rig))
                    .as("a leader, after %s votes", votes)
                    .isTrue());
        }
    }

    private static boolean hasHadALeader(LogRig rig) {
        return IntStream.range(0, 3).anyMatch(node -> rig.ledger(node).everLed());
    }

    private Transport withSlowVotes(Transport inner) {
        return (Transport) Proxy.newProxyInstance(
                Transport.class.getClassLoader(), new Class<?>[] {Transport.class}, (_, method, arguments) -> {
                    Object result = method.invoke(inner, arguments);
                    boolean flushes = method.getName().equals("call")
                            && arguments[1].equals(LogMessages.VOTE)
                            && !RequestVoteRequestProto.parseFrom((byte[]) arguments[2])
                                    .getPreVote();
                    return flushes ? afterThreeSeconds((CompletableFuture<?>) result) : result;
                });
    }

    /** In short steps, so that a pause of this process cannot bring the vote and the election's timeout together. */
    private <T> CompletableFuture<T> afterThreeSeconds(CompletableFuture<T> vote) {
        CompletableFuture<T> late = vote;
        for (int step = 0; step < 30; step++) {
            late = late.thenApplyAsync(
                    reply -> reply, CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run));
        }
        return late.thenApply(reply -> {
            votes.incrementAndGet();
            return reply;
        });
    }
}
