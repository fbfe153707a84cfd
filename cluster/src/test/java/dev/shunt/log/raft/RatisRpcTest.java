package dev.shunt.log.raft;

import static dev.shunt.testing.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.shunt.gateway.CallsOnly;
import dev.shunt.log.disk.LogDisk;
import dev.shunt.topology.NodeId;
import dev.shunt.transport.Endpoint;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisRpcTest implements CallsOnly {
    private final RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
            .setServerRequest(RatisNames.request(self(), new NodeId(1)))
            .setCandidateTerm(1)
            .build();
    private final CompletableFuture<byte[]> reply = new CompletableFuture<>();

    @TempDir
    private Path folder;

    @Test
    void aCandidateFlushesItsOwnVoteWhileItAwaitsAnother() throws Exception {
        new LogDisk(folder).castVote(1, self().toString());
        var granted = new FutureTask<>(this::requestVote);
        Thread.ofVirtual().start(granted);
        try {
            eventually(() -> assertThat(flushedVote()).exists());
        } finally {
            grant();
        }
        assertThat(granted.get()).isTrue();
    }

    @Test
    void aCandidateThatCannotFlushItsOwnVoteCountsNoOther() {
        grant();
        assertThatIOException().isThrownBy(this::requestVote).isInstanceOf(NoSuchFileException.class);
    }

    private boolean requestVote() throws IOException {
        var host = new Host(this, new LogDisk(folder), null, new RaftSettings(1 << 20), () -> true, _ -> {});
        return new RatisRpc(host, new ConfigurationGuard(), new VoteRequests(host, () -> {}))
                .requestVote(request)
                .getServerReply()
                .getSuccess();
    }

    private void grant() {
        reply.complete(new Candidacy(request).answer(true, 1));
    }

    private Path flushedVote() {
        return folder.resolve("last-ballot");
    }

    @Override
    public <Q, R> CompletableFuture<R> call(NodeId to, Endpoint<Q, R> endpoint, Q question) {
        assertThat(flushedVote()).as("the request does not wait for the flush").doesNotExist();
        return reply.thenApply(endpoint.reply()::cast);
    }
}
