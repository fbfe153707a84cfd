package dev.shunt.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.guard.Trail;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileTrailTest {
    private static final List<StoreId> STORES = List.of(new StoreId(7), new StoreId(9));

    @TempDir
    Path folder;

    @Test
    void onlyARunThatEndedForWantOfMemoryIsRemembered() throws IOException {
        open().mark(STORES, false);
        Trail afterAKill = open();
        assertThat(afterAKill.deaths()).isEmpty();

        afterAKill.mark(STORES, false);
        Files.createFile(folder.resolve("out-of-memory"));
        open().mark(STORES, true);
        Files.createFile(folder.resolve("out-of-memory"));
        var _ = open();

        assertThat(open().deaths())
                .extracting(Trail.Death::inEpoch, Trail.Death::inBackfill)
                .containsExactly(tuple(STORES, List.of()), tuple(List.of(), STORES));
    }

    @Test
    void anyRunThatEndedInAnEpochSaysWhereOnce() {
        open().mark(STORES, false);

        assertThat(open().interruptedIn()).isEqualTo(STORES);
        assertThat(open().interruptedIn()).isEmpty();
    }

    private Trail open() {
        return FileTrail.open(folder);
    }
}
