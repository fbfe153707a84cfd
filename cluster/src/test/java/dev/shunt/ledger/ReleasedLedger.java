package dev.shunt.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.codec.Codec;
import dev.shunt.log.LogApplier;
import dev.shunt.testing.ReleasedBuild;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The ledger of a released build beside one of this build. Both get each entry, as two voters would during an upgrade. */
public final class ReleasedLedger {
    /** A digest takes long, and what these leave behind is still there a few entries later. */
    private static final Set<Class<?>> FREQUENT = Set.of(
            Step.AcceptWrites.class,
            Step.Publish.class,
            Step.PublishInterim.class,
            Step.AdvanceLoad.class,
            Step.Confirm.class,
            Step.RecordScans.class,
            Step.OpenLoad.class);

    private static final int ENTRIES_BETWEEN_DIGESTS = 32;
    private static final Map<ReleasedBuild, ClassLoader> LOADERS = new ConcurrentHashMap<>();

    private final ReleasedBuild release;
    private final ClassLoader loader;
    private final Object theirs;
    private final Ledger ours = LedgerTest.newLedger();
    private int entries;

    public ReleasedLedger(ReleasedBuild release) {
        this.release = release;
        loader = LOADERS.computeIfAbsent(release, ReleasedLedger::load);
        try {
            Class<?> leadership = their(Ledger.Leadership.class);
            theirs = their(Ledger.class)
                    .getConstructor(leadership)
                    .newInstance(Proxy.newProxyInstance(loader, new Class<?>[] {leadership}, (_, _, _) -> null));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(release + " has no such ledger", e);
        }
    }

    /** Fails unless both give the same verdict, and have the same digest soon after. */
    public Step apply(long term, byte[] entry) {
        Step step = Entry.decode(entry, ours.state().journal()).step();
        String what =
                "entry %d, a %s, beside %s".formatted(++entries, step.getClass().getSimpleName(), release);
        byte[] verdict = ours.apply(term, entry);
        try {
            var reply = (byte[]) their(Ledger.class)
                    .getMethod("apply", long.class, byte[].class)
                    .invoke(theirs, term, entry);
            assertThat(gistOf(verdict)).as("the verdict on %s", what).isEqualTo(gistOf(reply));
            if (!FREQUENT.contains(step.getClass()) || entries % ENTRIES_BETWEEN_DIGESTS == 0) {
                Object snapshot = their(Ledger.class).getMethod("snapshot").invoke(theirs);
                assertThat(ours.snapshot().digest())
                        .as("the digest after %s", what)
                        .isEqualTo(their(LogApplier.Snapshot.class)
                                .getMethod("digest")
                                .invoke(snapshot));
            }
        } catch (ReflectiveOperationException e) {
            throw new AssertionError("The release failed at " + what, e);
        }
        return step;
    }

    /** The words of a failure may differ. */
    private static byte[] gistOf(byte[] verdict) {
        return Codec.decode(verdict, Verdict.class).failure().isPresent() ? new byte[0] : verdict;
    }

    private Class<?> their(Class<?> own) throws ClassNotFoundException {
        return loader.loadClass(own.getName());
    }

    private static ClassLoader load(ReleasedBuild release) {
        try (Stream<Path> files = Files.list(release.libraries())) {
            var jars = new ArrayList<URL>();
            for (Path jar : files.toList()) {
                jars.add(jar.toUri().toURL());
            }
            return new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
