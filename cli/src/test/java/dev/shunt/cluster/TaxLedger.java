package dev.shunt.cluster;

import dev.shunt.algebra.SourceFile;
import dev.shunt.testing.Postgres;
import dev.shunt.workload.Loader;
import dev.shunt.workload.TableData;
import dev.shunt.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The part of Larkspur that its change 13 touches or reads, with so many invoices that the change takes a while. */
final class TaxLedger {
    static final List<String> REBUILT =
            List.of("tax_ledger_monthly", "tax_return_quarterly", "journal_lines", "account_balances");

    /** {@code journal_lines} reads it too, but it is no descendant of the ledger. */
    static final String FRESH = "charges_depot_monthly";

    private static final Path FOLDER = Path.of("examples/larkspur");
    private static final List<String> TABLES = List.of("invoices", "accessorial_charges");
    private static final List<String> VIEWS =
            Stream.concat(Stream.of("stg_invoices", FRESH), REBUILT.stream()).toList();
    private static final SourceFile MARKS = new SourceFile("marks.sql", "CREATE TABLE marks (id INT PRIMARY KEY);");

    private final List<Workload.Change> changes;
    private final List<TableData> data;
    private final SplittableRandom random;
    private final List<String> transactions = new ArrayList<>();

    TaxLedger(long seed) throws IOException {
        Workload small = Workload.read(FOLDER, 100_000, seed);
        changes = small.changes();
        data = List.of(
                table(Workload.read(FOLDER, 8_000_000, seed), TABLES.getFirst()), table(small, TABLES.getLast()));
        random = new SplittableRandom(seed);
    }

    List<SourceFile> tables() {
        return Stream.concat(Stream.of(MARKS), files(TABLES, false)).toList();
    }

    List<SourceFile> graph(boolean changed) {
        return Stream.concat(tables().stream(), files(VIEWS, changed)).toList();
    }

    void load(Connection database) throws SQLException, IOException {
        for (TableData table : data) {
            Loader.load(database, table);
        }
    }

    /** Each adds one row to {@code marks}, so a read can tell how many it has seen. */
    String nextTransaction() {
        var sql = new StringBuilder("BEGIN; INSERT INTO marks VALUES (%d);".formatted(transactions.size()));
        sql.append("DELETE FROM accessorial_charges WHERE id = %d;"
                .formatted(random.nextLong(data.getLast().rows())));
        for (int i = 0; i < 10; i++) {
            long id = random.nextLong(data.getFirst().rows() * 6 / 5);
            sql.append("DELETE FROM invoices WHERE id = %d;".formatted(id));
            sql.append("INSERT INTO invoices VALUES (%d, 1, 1, '%s', '2026-%02d-15', 30, %d.25, 19);"
                    .formatted(id, i == 0 ? "void" : "issued", random.nextInt(1, 13), random.nextInt(9_000)));
        }
        transactions.add(sql.append("COMMIT").toString());
        return transactions.getLast();
    }

    int transactionCount() {
        return transactions.size();
    }

    void setUpIn(Connection postgres) throws SQLException, IOException {
        for (SourceFile table : tables()) {
            Postgres.execute(postgres, table.text());
        }
        load(postgres);
    }

    /** Brings PostgreSQL up to that many transactions, and computes the views there. */
    void evaluateIn(Connection postgres, int written, boolean changed) throws SQLException {
        int replayed = Integer.parseInt(Postgres.query(postgres, "SELECT count(*) FROM marks")
                .getFirst()
                .getFirst());
        for (String transaction : transactions.subList(replayed, written)) {
            Postgres.execute(postgres, transaction);
        }
        Postgres.execute(
                postgres, "DROP VIEW IF EXISTS stg_invoices CASCADE; DROP MATERIALIZED VIEW IF EXISTS " + FRESH);
        for (SourceFile view : files(VIEWS, changed).toList()) {
            Postgres.execute(postgres, view.text().replace("MATERIALIZED VIEW stg_", "VIEW stg_"));
        }
    }

    private Stream<SourceFile> files(List<String> names, boolean changed) {
        List<SourceFile> graph = changes.get(changed ? 12 : 11).graph();
        return names.stream()
                .flatMap(name -> graph.stream().filter(file -> file.path().equals(name + ".sql")));
    }

    private static TableData table(Workload workload, String name) {
        return workload.tables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
