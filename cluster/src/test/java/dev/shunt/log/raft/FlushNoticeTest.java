package dev.shunt.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.topology.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.StorageImplUtils;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A torn flush passes for one only if it was noted. Ratis does not promise the notices, and once left some out. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FlushNoticeTest {
    private static final int ENTRIES = 100;

    @Test
    void ratisGivesNoticeOfTheFlushThatEndsASegment(@TempDir Path folder) throws IOException {
        Queue<Long> notices = new ConcurrentLinkedQueue<>();
        var allAreQueued = new CompletableFuture<Void>();
        var machine = new BaseStateMachine() {
            @Override
            public CompletableFuture<Void> flush(long index) {
                notices.add(index);
                return allAreQueued;
            }
        };
        try (var storage = StorageImplUtils.newRaftStorage(
                folder.toFile(), SizeInBytes.ZERO, RaftStorage.StartupOption.FORMAT, CorruptionPolicy.EXCEPTION)) {
            storage.initialize();
            try (SegmentedRaftLog log = SegmentedRaftLog.newBuilder()
                    .setMemberId(RaftGroupMemberId.valueOf(RatisNames.id(new NodeId(0)), RatisNames.GROUP))
                    .setStateMachine(machine)
                    .setStorage(storage)
                    .setProperties(new RaftSettings(1 << 20).toProperties())
                    .build()) {
                log.open(RaftLog.INVALID_LOG_INDEX, null);
                List<CompletableFuture<Long>> appends = LongStream.range(0, ENTRIES)
                        .mapToObj(index -> log.appendEntry(entry(index)))
                        .toList();
                allAreQueued.complete(null);
                appends.forEach(CompletableFuture::join);
            }
        }

        try (Stream<Path> files = Files.list(folder.resolve("current"))) {
            List<Long> ends = files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("log_\\d+-\\d+"))
                    .map(name -> Long.valueOf(name.substring(name.indexOf('-') + 1)))
                    .toList();
            assertThat(ends).hasSizeGreaterThan(5);
            assertThat(notices).containsAll(ends).hasSizeLessThan(ENTRIES / 2);
        }
    }

    /** Segments end when they are full, and when the term changes. */
    private static LogEntryProto entry(long index) {
        return LogEntryProto.newBuilder()
                .setTerm(1 + index / 40)
                .setIndex(index)
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(new byte[5_000])))
                .build();
    }
}
