package dev.shunt.session.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunt.database.Write;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.StoreId;
import dev.shunt.pgwire.ServerRig;
import dev.shunt.session.FakeDatabase;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A statement can fail for want of memory at any step, and its client may then roll back to a savepoint and go on. */
class WriteBufferTest {
    private static final StoreId TABLE = new StoreId(0);
    private static final int LOAD_BYTES = 100;

    private final FakeDatabase database = new FakeDatabase(ServerRig.TABLES);
    private final WriteBuffer buffer = new WriteBuffer(database, this::charge, LOAD_BYTES);
    private int chargesLeft = Integer.MAX_VALUE;

    @Test
    void aLoadThatCouldNotBeFilledLosesNoEarlierRow() {
        add(3);
        WriteBuffer.Mark mark = buffer.mark();
        var read = new Write.KeyRead(
                TABLE, new byte[LOAD_BYTES], database.flushedSnapshot().point());
        failsAfter(2, () -> buffer.add(read));
        buffer.rollBackTo(mark);
        buffer.commit(List.of(), Optional.empty());
        assertThat(database.lastWrite().changes()).hasSize(3);
        assertThat(database.openLoads()).isZero();
    }

    @Test
    void anIndexThatCouldNotBeFilledHidesNoRow() {
        add(5);
        WriteBuffer.Mark mark = buffer.mark();
        failsAfter(1, () -> buffer.changesOf(TABLE));
        buffer.rollBackTo(mark);
        assertThat(ownRows()).isEqualTo(5);
    }

    @Test
    void aRowThatReachedOnlyTheIndexIsRolledBack() {
        add(2);
        assertThat(ownRows()).isEqualTo(2);
        WriteBuffer.Mark mark = buffer.mark();
        failsAfter(0, () -> buffer.add(row(9)));
        buffer.rollBackTo(mark);
        buffer.add(new RowChange(new StoreId(1), new byte[1], new byte[1]));
        assertThat(ownRows()).isEqualTo(2);
    }

    @Test
    void whatCannotBeMadeWholeAgainCannotCommit() {
        add(LOAD_BYTES);
        WriteBuffer.Mark mark = buffer.mark();
        failsAfter(1, () -> buffer.changesOf(TABLE));
        assertThatThrownBy(() -> buffer.rollBackTo(mark)).isInstanceOf(SqlException.class);
        assertThatThrownBy(() -> buffer.commit(List.of(), Optional.empty())).isInstanceOf(SqlException.class);
        assertThat(database.lastWrite()).isNull();
    }

    private void charge(long bytes) {
        if (bytes > 0 && chargesLeft-- <= 0) {
            throw new SqlException(SqlState.OUT_OF_MEMORY, "no room");
        }
    }

    private void failsAfter(int charges, Runnable step) {
        chargesLeft = charges;
        assertThatThrownBy(step::run).hasMessage("no room");
        chargesLeft = Integer.MAX_VALUE;
    }

    private void add(int rows) {
        for (int key = 0; key < rows; key++) {
            buffer.add(row(key));
        }
    }

    private long ownRows() {
        return buffer.changesOf(TABLE)
                .orElseThrow()
                .rows(new byte[0], buffer.size())
                .count();
    }

    private static RowChange row(int key) {
        return new RowChange(TABLE, new byte[] {(byte) key}, new byte[1]);
    }
}
