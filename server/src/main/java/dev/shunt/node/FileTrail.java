package dev.shunt.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.shunt.admin.Json;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.Trail;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Trail} in a mapped file, which costs a thread no system call, and which the system keeps when the process ends.
 * It is a death only if the launcher has noted that the heap ran out: a node may also be killed from outside.
 */
final class FileTrail implements Trail {
    private static final Logger LOG = LoggerFactory.getLogger(FileTrail.class);
    private static final Duration REMEMBERED_FOR = Duration.ofMinutes(15);
    private static final int MOST_THREADS = 1024;

    /** A count, which is negative in a backfill, and then the stores' numbers. */
    private static final int INTS_PER_THREAD = 32;

    private final IntBuffer marks;
    private final List<Death> deaths;
    private final AtomicInteger threads = new AtomicInteger();
    private final ThreadLocal<Integer> slot = ThreadLocal.withInitial(threads::getAndIncrement);

    private volatile List<StoreId> interruptedIn;

    private record Deaths(List<Death> all) {}

    private FileTrail(IntBuffer marks, List<Death> deaths, List<StoreId> interruptedIn) {
        this.interruptedIn = interruptedIn;
        this.marks = marks;
        this.deaths = deaths;
    }

    /** A node runs without one rather than not at all, as on a full disk.  */
    static Trail open(Path folder) {
        try (var file = FileChannel.open(folder.resolve("trail"), CREATE, READ, WRITE)) {
            var bytes = ByteBuffer.allocate(MOST_THREADS * INTS_PER_THREAD * Integer.BYTES);
            file.read(bytes, 0);
            List<Death> deaths = recall(folder, bytes.clear().asIntBuffer());
            // A page that was written has its place on the disk, so no mark can fail for want of one.
            for (var zeros = ByteBuffer.allocate(bytes.capacity()); zeros.hasRemaining(); ) {
                file.write(zeros, zeros.position());
            }
            return new FileTrail(
                    file.map(FileChannel.MapMode.READ_WRITE, 0, bytes.capacity())
                            .asIntBuffer(),
                    deaths,
                    marked(bytes.asIntBuffer(), 1));
        } catch (IOException failure) {
            LOG.warn("if this node runs out of memory, it will not know in which view", failure);
            return Trail.NONE;
        }
    }

    private static List<Death> recall(Path folder, IntBuffer lastMarks) throws IOException {
        var saved = new CheckedFile(folder.resolve("deaths"));
        var deaths = new ArrayList<Death>();
        saved.read().ifPresent(json -> deaths.addAll(Json.read(json, Deaths.class).all));
        deaths.removeIf(death -> !isRecent(death));
        Path note = folder.resolve("out-of-memory");
        if (Files.exists(note)) {
            var death =
                    new Death(Files.getLastModifiedTime(note).toMillis(), marked(lastMarks, 1), marked(lastMarks, -1));
            Files.delete(note);
            LOG.warn("the last run ended for want of memory: {}", death);
            deaths.add(death);
            saved.write(Json.write(new Deaths(deaths)));
        }
        return List.copyOf(deaths);
    }

    private static List<StoreId> marked(IntBuffer marks, int sign) {
        var stores = new LinkedHashSet<StoreId>();
        for (int start = 0; start < marks.capacity(); start += INTS_PER_THREAD) {
            for (int index = 1; index < INTS_PER_THREAD && index <= sign * marks.get(start); index++) {
                stores.add(new StoreId(marks.get(start + index)));
            }
        }
        return List.copyOf(stores);
    }

    private static boolean isRecent(Death death) {
        return System.currentTimeMillis() - death.atMillis() < REMEMBERED_FOR.toMillis();
    }

    @Override
    public void mark(List<StoreId> stores, boolean inBackfill) {
        int start = slot.get() * INTS_PER_THREAD;
        if (start < marks.capacity()) {
            int count = Math.min(stores.size(), INTS_PER_THREAD - 1);
            for (int index = 0; index < count; index++) {
                marks.put(start + 1 + index, stores.get(index).number());
            }
            marks.put(start, inBackfill ? -count : count);
        }
    }

    @Override
    public void interrupt(List<StoreId> stores) {
        interruptedIn = stores;
    }

    @Override
    public List<StoreId> interruptedIn() {
        return interruptedIn;
    }

    @Override
    public List<Death> deaths() {
        return deaths.stream().filter(FileTrail::isRecent).toList();
    }
}
