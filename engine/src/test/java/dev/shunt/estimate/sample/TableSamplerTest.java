package dev.shunt.estimate.sample;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunt.batch.Sizes;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.dataflow.StoreId;
import dev.shunt.engine.table.TableSpaces;
import dev.shunt.engine.table.TableWriter;
import dev.shunt.storage.memory.MemoryState;
import dev.shunt.testing.EngineRig;
import dev.shunt.value.RowCodec;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TableSamplerTest {
    private static final Store.Table TABLE = new Store.Table(new StoreId(1), List.of(0), List.of());

    private final MemoryState state = new MemoryState();

    TableSamplerTest() {
        TableSpaces.of(TABLE.id()).all().forEach(state::create);
    }

    private void write(LongStream ids, LongFunction<RowChange> change) {
        new TableWriter(TABLE, state, Sizes.STANDARD.blockRows())
                .overwrite(ids.mapToObj(change).toList());
    }

    @Test
    void aSmallTableIsGivenWhole() {
        write(LongStream.range(0, 90), id -> EngineRig.upsert(TABLE, id));

        assertThat(TableSampler.sample(state.seal(), TABLE, 100, 1))
                .singleElement()
                .returns(1.0, EntryRun::weight)
                .returns(90, run -> run.keys().size());
    }

    @Test
    void weightsAllowForThinBlocksAndForPendingDeletions() {
        write(LongStream.range(0, 100_000), id -> EngineRig.upsert(TABLE, id));
        write(
                LongStream.range(0, 100_000).filter(id -> id < 50_000 ? id % 4 != 0 : id % 10 == 0),
                id -> EngineRig.delete(TABLE, id));

        List<EntryRun> runs = TableSampler.sample(state.seal(), TABLE, 800, 1);

        assertThat(rows(runs, id -> id < 50_000)).isCloseTo(12_500, withinPercentage(8));
        assertThat(rows(runs, id -> id >= 50_000)).isCloseTo(45_000, withinPercentage(4));
    }

    private static double rows(List<EntryRun> runs, LongPredicate wanted) {
        return runs.stream()
                .mapToDouble(run -> run.weight()
                        * run.values().stream()
                                .filter(row -> wanted.test((Long) RowCodec.decode(row)[0]))
                                .count())
                .sum();
    }
}
