package dev.shunt.log;

import static dev.shunt.testing.Eventually.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.shunt.log.disk.LogDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TornLogTest {
    private static final int SECTOR = 512;

    @TempDir
    Path folder;

    private LogDisk disk;
    private Path segments;

    @BeforeEach
    void format() throws IOException {
        disk = new LogDisk(folder.resolve("alone"));
        disk.format();
        segments = Disks.files(disk.ratisFolder(), "raft-meta").getFirst().getParent();
    }

    @Test
    void whicheverSectorsOfTheLastAppendAreLostTheEntriesBeforeItStay() throws IOException {
        int flushed = segment(0, 4).length;
        byte[] whole = segment(0, 5);
        int sectors = (whole.length - 1) / SECTOR - flushed / SECTOR + 1;
        for (int lost = 1; lost < 1 << sectors; lost++) {
            byte[] torn = Arrays.copyOf(whole, whole.length + 4096);
            for (int sector = 0; sector < sectors; sector++) {
                int start = (flushed / SECTOR + sector) * SECTOR;
                if ((lost >> sector & 1) == 1) {
                    Arrays.fill(torn, Math.max(start, flushed), start + SECTOR, (byte) 0);
                }
            }
            Files.write(segments.resolve("log_inprogress_0"), torn);

            assertRepairedUpTo(4, true);
        }
    }

    @Test
    void aNewSegmentMayLoseItsHeader() throws IOException {
        Files.write(segments.resolve("log_0-4"), segment(0, 4));
        byte[] torn = segment(5, 5);
        Arrays.fill(torn, 0, SECTOR, (byte) 0);
        Files.write(segments.resolve("log_inprogress_5"), torn);

        assertRepairedUpTo(4, true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log_inprogress_0", "log_0-9"})
    void aHoleBeforeWholeEntriesIsALossOfThoseAlone(String name) throws IOException {
        byte[] bytes = segment(0, 9);
        int start = (segment(0, 4).length / SECTOR + 1) * SECTOR;
        Arrays.fill(bytes, start, start + SECTOR, (byte) 0);
        Files.write(segments.resolve(name), bytes);

        assertRepairedUpTo(4, false);
        assertThat(folder.resolve("alone/damaged").resolve(name)).hasBinaryContent(bytes);
    }

    @Test
    void unlessTheyWereBeingFlushedTogether() throws IOException {
        flushTogetherAndLoseASector(7, 5, 7);
        assertRepairedUpTo(4, true);
    }

    @ParameterizedTest
    @CsvSource({"7, 4", "8, 5"})
    void whichExcusesNoHoleBeforeThatFlushNorOneWhenAnotherHasFollowed(int written, int holed) throws IOException {
        flushTogetherAndLoseASector(7, holed, written);
        assertRepairedUpTo(holed - 1, false);
    }

    @Test
    void norOneOnceItHasEnded() throws IOException {
        flushTogetherAndLoseASector(7, 5, 7);
        disk.flushes().endedUpTo(7);
        assertRepairedUpTo(4, false);
    }

    @Test
    void norOneInEntriesThatHaveTakenItsIndexes() throws IOException {
        flushTogetherAndLoseASector(7, 5, 7);
        disk.logTruncated(5);
        assertRepairedUpTo(4, false);
    }

    /** Ratis tells of a truncation as it queues it, and so before it flushes the entries that are queued already. */
    @Test
    void notEvenIfTheEntriesThatTheyReplaceWereFlushedLate() throws IOException {
        flushTogetherAndLoseASector(7, 5, 6);
        disk.logTruncated(5);
        disk.flushes().begin(7);
        disk.flushes().begin(5);
        disk.flushes().begin(6);
        assertRepairedUpTo(4, false);
    }

    @Test
    void aVoterNotesItsFlushesAndTakesTheNoteBack() throws Exception {
        try (var rig = new LogRig(folder, 1, 1)) {
            rig.writeLittle();
            Path note = rig.diskOf(0).resolve("flushing");
            var next = new AtomicInteger(1_000);
            eventually(() -> {
                Stream.generate(() -> rig.log(0).append(Ledger.entry(next.incrementAndGet(), 100)))
                        .limit(50)
                        .toList()
                        .forEach(CompletableFuture::join);
                assertThat(note).isNotEmptyFile();
            });
            eventually(() -> assertThat(note).binaryContent().startsWith(0, 0, 0, 0, 0, 0, 0, 0, -1));
        }
    }

    /** The flush is of the entries from 5 on. */
    private void flushTogetherAndLoseASector(int lastFlushed, int holed, int lastWritten) throws IOException {
        Files.write(segments.resolve("log_inprogress_0"), segment(0, 4));
        disk.repair();
        disk.flushes().begin(lastFlushed);
        byte[] bytes = segment(0, lastWritten);
        int start = (segment(0, holed - 1).length / SECTOR + 1) * SECTOR;
        Arrays.fill(bytes, start, start + SECTOR, (byte) 0);
        Files.write(segments.resolve("log_inprogress_0"), bytes);
    }

    @Test
    void aLengthThatHasGrownDoesNotHideTheEntriesBehindIt() throws IOException {
        byte[] bytes = segment(0, 6);
        bytes[segment(0, 4).length + 1] |= 64;
        Files.write(segments.resolve("log_inprogress_0"), bytes);

        assertRepairedUpTo(4, false);
    }

    @Test
    void aFlippedBitInTheLastEntryIsNotTakenForATornAppend() throws IOException {
        byte[] whole = segment(0, 5);
        whole[whole.length - SECTOR] ^= 1;
        Files.write(segments.resolve("log_inprogress_0"), Arrays.copyOf(whole, whole.length + 4096));

        assertRepairedUpTo(4, false);
    }

    @Test
    void norIsOneInItsLength() throws IOException {
        byte[] whole = segment(0, 5);
        whole[segment(0, 4).length + 1] |= 64;
        Files.write(segments.resolve("log_inprogress_0"), Arrays.copyOf(whole, whole.length + 4096));

        assertRepairedUpTo(4, false);
    }

    @Test
    void anAppendMayEndAtAnyByte() throws IOException {
        byte[] whole = segment(0, 5);
        for (int end : List.of(segment(0, 4).length + 1, segment(0, 4).length + 2, whole.length - 1)) {
            for (int length : List.of(end, whole.length + 4096)) {
                Files.write(segments.resolve("log_inprogress_0"), Arrays.copyOf(Arrays.copyOf(whole, end), length));

                assertRepairedUpTo(4, true);
            }
        }
    }

    @Test
    void garbageOverTheLastEntriesIsNotTakenForATornAppend() throws IOException {
        byte[] bytes = segment(0, 6);
        Arrays.fill(bytes, segment(0, 4).length, bytes.length, (byte) 7);
        Files.write(segments.resolve("log_inprogress_0"), bytes);

        assertRepairedUpTo(4, false);
    }

    @Test
    void aSoleVoterThatIsVouchedForGoesOnFromTheSoundStartOfAClosedSegment() throws Exception {
        try (var rig = new LogRig(folder, 1, 1)) {
            rig.writeLittle();
            rig.log(0).append(Ledger.entry(1_000, 20_000)).join();
            rig.stop(0);
            Path open = Disks.files(rig.diskOf(0), "log_inprogress_0").getFirst();
            long last = new LogDisk(rig.diskOf(0)).repair().last().index();
            Disks.flipMiddleByte(Files.move(open, open.resolveSibling("log_0-" + last)));

            rig.start(0);
            rig.vouchFor(1);
            rig.writeLittle();
            rig.assertHealthy(0);
        }
    }

    /** The disk is copied as soon as the answer comes, as a power cut would leave it. */
    @ParameterizedTest
    @ValueSource(strings = {"zeros", "cut", "gone"})
    void aSoleVoterKnowsWhenTheLastEntryThatItAcknowledgedIsLost(String how) throws Exception {
        try (var rig = new LogRig(folder, 1, 1)) {
            rig.writeLittle();
            Path copy = folder.resolve("copy");
            rig.log(0)
                    .append(entryOfOnes())
                    .thenRun(() -> copyDisk(rig.diskOf(0), copy))
                    .join();
            rig.stop(0);
            Disks.copy(copy, rig.diskOf(0));
            Path open = Disks.files(rig.diskOf(0), "log_inprogress.*").getFirst();
            switch (how) {
                case "zeros" -> loseASectorOfOnes(open);
                case "cut" -> Files.write(open, Arrays.copyOf(Files.readAllBytes(open), sectorOfOnes(open)));
                default -> Files.delete(open);
            }

            assertThat(new LogDisk(rig.diskOf(0)).repair().intact()).isFalse();
            if (how.equals("zeros")) {
                assertThat(rig.diskOf(0).resolve("damaged").resolve(open.getFileName()))
                        .exists();
                rig.start(0);
                rig.vouchFor(1);
                rig.assertHealthy(0);
                rig.stop(0);
                assertThat(new LogDisk(rig.diskOf(0)).repair().intact()).isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSoleVoterThatCannotReadItsCommitMarkWaitsForAVouch(boolean missing) throws Exception {
        try (var rig = new LogRig(folder, 1, 1)) {
            rig.writeLittle();
            rig.stop(0);
            Path mark = rig.diskOf(0).resolve("committed");
            if (missing) {
                Files.delete(mark);
            } else {
                Disks.flipMiddleByte(mark);
            }

            assertThat(new LogDisk(rig.diskOf(0)).repair().intact()).isFalse();
            rig.start(0);
            rig.vouchFor(1);
            rig.assertHealthy(0);
            rig.stop(0);
            assertThat(new LogDisk(rig.diskOf(0)).repair().intact()).isTrue();
        }
    }

    /** It may be the only copy by then, and must not pass for a witness. */
    @Test
    void soDoesAVoterOfSeveralSoonAfterwards() throws Exception {
        try (var rig = new LogRig(folder, 2, 2)) {
            rig.writeLittle();
            rig.log(rig.leader()).append(entryOfOnes()).join();
            Path copy = folder.resolve("copy");
            for (int node : List.of(0, 1)) {
                eventually(() -> assertThatCode(() -> {
                            Disks.copy(rig.diskOf(node), copy);
                            loseASectorOfOnes(
                                    Disks.files(copy, "log_inprogress.*").getFirst());
                            assertThat(new LogDisk(copy).repair().intact()).isFalse();
                        })
                        .doesNotThrowAnyException());
            }
        }
    }

    /** Ratis starts with nothing committed. */
    @Test
    void aRestartDoesNotForgetHowFarTheLogWasCommitted() throws IOException {
        Files.write(segments.resolve("log_inprogress_0"), segment(0, 5));
        disk.committed().raiseTo(5);
        disk = new LogDisk(folder.resolve("alone"));
        assertRepairedUpTo(5, true);
        disk.committed().raiseTo(2);

        Files.write(segments.resolve("log_inprogress_0"), segment(0, 4));
        assertRepairedUpTo(4, false);
    }

    @Test
    void butEntriesThatALeaderHasTakenBackAreNotMissed() throws IOException {
        disk.committed().raiseTo(5);
        disk.logTruncated(5);
        Files.write(segments.resolve("log_inprogress_0"), segment(0, 4));
        assertRepairedUpTo(4, true);
    }

    @Test
    void andDamageToThatRecordCostsAVoterOfSeveralNothing() throws IOException {
        Files.write(segments.resolve("log_inprogress_0"), segment(0, 5));
        disk.committed().raiseTo(5);
        Disks.flipMiddleByte(folder.resolve("alone/committed"));
        assertRepairedUpTo(5, true);
    }

    private static byte[] entryOfOnes() {
        byte[] entry = Ledger.entry(1_000, 4 * SECTOR);
        Arrays.fill(entry, SECTOR, entry.length, (byte) 1);
        return entry;
    }

    private static int sectorOfOnes(Path segment) throws IOException {
        int at = new String(Files.readAllBytes(segment), ISO_8859_1).indexOf("\1".repeat(2 * SECTOR));
        assertThat(at).isPositive();
        return (at / SECTOR + 1) * SECTOR;
    }

    private static void loseASectorOfOnes(Path segment) throws IOException {
        byte[] bytes = Files.readAllBytes(segment);
        int start = sectorOfOnes(segment);
        Arrays.fill(bytes, start, start + SECTOR, (byte) 0);
        Files.write(segment, bytes);
    }

    private static void copyDisk(Path from, Path to) {
        try {
            Disks.copy(from, to);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A second start must find the same. */
    private void assertRepairedUpTo(long index, boolean intact) throws IOException {
        for (int start = 0; start < 2; start++) {
            LogDisk.Contents contents = disk.repair();
            assertThat(contents.last().index()).isEqualTo(index);
            assertThat(contents.intact()).isEqualTo(intact);
        }
    }

    /** As Ratis writes it, with entries of about three sectors. */
    private static byte[] segment(int first, int last) throws IOException {
        var file = new ByteArrayOutputStream();
        file.write("RaftLog1".getBytes(US_ASCII));
        for (int index = first; index <= last; index++) {
            byte[] data = new byte[3 * SECTOR];
            new Random(index).nextBytes(data);
            var entry = new ByteArrayOutputStream();
            LogEntryProto.newBuilder()
                    .setTerm(1)
                    .setIndex(index)
                    .setStateMachineLogEntry(
                            StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(data)))
                    .build()
                    .writeDelimitedTo(entry);
            var checksum = new CRC32C();
            checksum.update(entry.toByteArray());
            entry.writeTo(file);
            file.write(ByteBuffer.allocate(Integer.BYTES)
                    .putInt((int) checksum.getValue())
                    .array());
        }
        return file.toByteArray();
    }
}
