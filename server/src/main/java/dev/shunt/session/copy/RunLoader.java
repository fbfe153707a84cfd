package dev.shunt.session.copy;

import dev.shunt.admin.FileBackup;
import dev.shunt.batch.BatchCursor;
import dev.shunt.batch.PositionRange;
import dev.shunt.batch.RowOrder;
import dev.shunt.batch.WeightedBatch;
import dev.shunt.dataflow.Catalog;
import dev.shunt.dataflow.RowChange;
import dev.shunt.dataflow.Store;
import dev.shunt.expression.Expression;
import dev.shunt.expression.builtin.Casts;
import dev.shunt.operator.table.TableOperator;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.session.write.RowEncoder;
import dev.shunt.trace.PackedRun;
import dev.shunt.trace.Run;
import dev.shunt.trace.files.CheckedFiles;
import dev.shunt.value.RowCodec;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.Type;
import dev.shunt.work.WorkContext;
import dev.shunt.work.WorkFailure;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Writes the rows of a backup's runs into a transaction, a piece at a time. They go by their keys, so the cluster may have other shards. */
public final class RunLoader implements AutoCloseable {
    private static final int PIECE_BYTES = 8 << 20;
    private static final int PIECE_ROWS = 120_000;

    /** The largest rows leave no room for others in their transaction. */
    private static final int BYTES_OF_A_LONE_ROW = 2 << 20;

    private final List<RandomAccessFile> open = new ArrayList<>();

    private RunLoader() {}

    public static FileBackup.Restored load(FileBackup.Restore request, Transaction transaction) {
        if (transaction.isReadOnly()) {
            throw new SqlException(SqlState.READ_ONLY_TRANSACTION, "cannot restore rows in a read-only transaction");
        }
        Catalog.Writable table =
                transaction.currentCatalog().tables().get(request.rows().table());
        if (table == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "table \"%s\" does not exist".formatted(request.rows().table()));
        }
        transaction.include(table);
        try (var loader = new RunLoader();
                WorkContext work = WorkContext.ofQuery(_ -> {})) {
            return loader.write(request, table, transaction, work);
        } catch (IOException | WorkFailure failure) {
            throw new SqlException(
                    SqlState.IO_ERROR,
                    "this node cannot read the backup: %s. Every node must see its folder under the same path"
                            .formatted(failure.getMessage()));
        }
    }

    private FileBackup.Restored write(
            FileBackup.Restore request, Catalog.Writable table, Transaction transaction, WorkContext work)
            throws IOException {
        List<FileBackup.Column> columns = table.definition().columns().stream()
                .map(column -> saved(column.name(), request.rows()))
                .toList();
        Store.Table original = asItWas(table, columns);
        var slots = new BitSet();
        columns.stream().flatMap(RunLoader::withFormers).forEach(column -> slots.set(column.slot()));
        var order = new RowOrder(original.keyColumns().stream()
                .<RowOrder.Part>map(slot -> new RowOrder.Key(slot, false, false))
                .toList());
        PositionRange rest = request.after()
                .map(Base64.getDecoder()::decode)
                .map(PositionRange.ALL::after)
                .orElse(PositionRange.ALL);
        BatchCursor cursor = new TableOperator(original)
                .rows(request.rows().width(), runsOf(request))
                .read(List.of(rest), slots, work);

        var encoder = new RowEncoder(table);
        var values = new Object[columns.size()];
        long rows = 0;
        long bytes = 0;
        WeightedBatch lastBatch = null;
        int lastRow = 0;
        for (WeightedBatch batch; (batch = cursor.next()) != null; ) {
            for (int row = 0; row < batch.size(); row++) {
                for (int column = 0; column < values.length; column++) {
                    values[column] = valueOf(columns.get(column), batch, row);
                }
                RowChange change = encoder.restored(values);
                if (lastBatch != null
                        && (rows == PIECE_ROWS || bytes >= PIECE_BYTES || change.row().length >= BYTES_OF_A_LONE_ROW)) {
                    return new FileBackup.Restored(
                            rows, Optional.of(Base64.getEncoder().encodeToString(order.position(lastBatch, lastRow))));
                }
                transaction.restore(change);
                rows++;
                bytes += change.row().length;
                lastBatch = batch;
                lastRow = row;
            }
        }
        return new FileBackup.Restored(rows, Optional.empty());
    }

    private static Object valueOf(FileBackup.Column column, WeightedBatch batch, int row) {
        Object value = batch.get(column.slot(), row);
        if (value != null || column.former().isEmpty()) {
            return value;
        }
        FileBackup.Former former = column.former().get();
        Object old = valueOf(former.column(), batch, row);
        return old == null ? null : Casts.cast(old, former.convertedTo());
    }

    private static Stream<FileBackup.Column> withFormers(FileBackup.Column column) {
        return Stream.concat(
                Stream.of(column), column.former().stream().flatMap(former -> withFormers(former.column())));
    }

    private static FileBackup.Column saved(String name, FileBackup.TableRuns rows) {
        return rows.columns().stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "the backup lacks column \"%s\" of %s".formatted(name, rows.table())));
    }

    /** A table whose columns were added or dropped has them in other slots than a new one does. */
    private static Store.Table asItWas(Catalog.Writable table, List<FileBackup.Column> columns) {
        int slots = 1 + columns.stream().mapToInt(FileBackup.Column::slot).max().orElseThrow();
        var missing = new ArrayList<>(Collections.nCopies(slots, new Expression.Constant(null, Type.TEXT)));
        for (int column = 0; column < columns.size(); column++) {
            Type type = table.definition().columns().get(column).type();
            withFormers(columns.get(column)).forEach(saved -> {
                Object value = RowCodec.decode(Base64.getDecoder().decode(saved.missingValue()))[0];
                missing.set(saved.slot(), new Expression.Constant(value, type));
            });
        }
        List<Integer> key = table.store().keyColumns().stream()
                .map(slot -> columns.get(table.slots().indexOf(slot)).slot())
                .toList();
        return new Store.Table(table.store().id(), key, missing);
    }

    private List<Run> runsOf(FileBackup.Restore request) throws IOException {
        var runs = new ArrayList<Run>();
        for (FileBackup.RunCopy copy : request.rows().runs()) {
            open.add(new RandomAccessFile(Path.of(request.folder(), copy.file()).toFile(), "r"));
            runs.add(new CopiedRun(copy, open.getLast()));
        }
        return runs;
    }

    @Override
    public void close() throws IOException {
        for (RandomAccessFile file : open) {
            file.close();
        }
    }

    /** It is not mapped, as a page fault on a file server that hangs would stop the node. */
    private static final class CopiedRun extends PackedRun {
        private final String name;
        private final RandomAccessFile file;

        CopiedRun(FileBackup.RunCopy copy, RandomAccessFile file) {
            super(copy.summary());
            this.file = file;
            name = copy.file();
        }

        @Override
        protected void read(long offset, byte[] into, int at, int length) {
            CheckedFiles.run(name, () -> {
                file.seek(offset);
                file.readFully(into, at, length);
            });
        }

        @Override
        protected WorkFailure damage(long offset) {
            return new WorkFailure.DamagedFile(name, "the bytes from %d on fail their checksum".formatted(offset));
        }
    }
}
