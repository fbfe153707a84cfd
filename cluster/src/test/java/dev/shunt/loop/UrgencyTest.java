package dev.shunt.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class UrgencyTest {
    private static final Path SCHEDULING = Path.of("/proc/thread-self/sched");
    private static final long LOWEST_PRIORITY = 139;

    @Test
    void bulkThreadsGetLongerTurnsThanThePromptOnesThatStartThem() throws Exception {
        assumeThat(Files.exists(SCHEDULING)).isTrue();
        assumeThat(Version.parse(System.getProperty("os.version").split("[-+]", 2)[0]))
                .isGreaterThan(Version.parse("6.12"));

        long prompt = on(Urgency.PROMPT, UrgencyTest::turnNanos);
        long bulk = on(Urgency.PROMPT, () -> on(Urgency.BULK, UrgencyTest::turnNanos));

        assertThat(prompt).isLessThan(bulk);
    }

    @Test
    void aPoolThatGrowsOnAnElasticThreadDoesNotInheritItsPriority() throws Exception {
        assumeThat(Files.exists(SCHEDULING)).isTrue();

        long bulk = on(Urgency.BULK, UrgencyTest::priority);

        assertThat(on(Urgency.ELASTIC, () -> on(Urgency.BULK, UrgencyTest::priority)))
                .isEqualTo(bulk);
        assertThat(on(Urgency.ELASTIC, () -> on(Urgency.ELASTIC, UrgencyTest::priority)))
                .isEqualTo(Math.min(bulk + 5, LOWEST_PRIORITY));
    }

    private static long on(Urgency urgency, Callable<Long> work) throws ExecutionException, InterruptedException {
        var task = new FutureTask<>(work);
        urgency.daemons("test-").newThread(task).start();
        return task.get();
    }

    private static long turnNanos() throws IOException {
        return figure("se.slice");
    }

    private static long priority() throws IOException {
        return figure("prio");
    }

    private static long figure(String name) throws IOException {
        return Files.readAllLines(SCHEDULING).stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .findAny()
                .orElseThrow();
    }
}
