package dev.shunt.sources;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunt.admin.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A real server for records that are written by hand, as a source compares its rows with the origin's. Its tables take each change
 * before that is sent, and PostgreSQL names the made-up places as the end of its log.
 */
final class ScriptedOrigin implements AutoCloseable {
    static final String GTIDS = "3e11fa47-71ca-11e1-9e33-c80aa9429562:";
    static final String GROUP = "aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa";

    private static final List<String> TABLES = List.of("a", "b", "k");

    final MySql mysql;

    private final Upstream postgres = new Upstream();
    private final Set<List<String>> applied = new HashSet<>();
    private boolean isMySql;

    ScriptedOrigin(Path folder) throws IOException, SQLException {
        String tables = forEachTable("CREATE TABLE public.%s (id INT, v TEXT, w TEXT);");
        postgres.execute(tables + """
                DROP PUBLICATION everything; CREATE TABLE log_end AS SELECT 0 AS lsn;
                CREATE FUNCTION public.pg_current_wal_insert_lsn() RETURNS pg_lsn RETURN '0/0'::pg_lsn + (TABLE log_end);
                ALTER DATABASE %s SET search_path = public, pg_catalog""".formatted(postgres.value("SELECT current_database()")));
        mysql = new MySql(folder, false);
        mysql.execute("CREATE DATABASE public;" + tables);
    }

    /** Gives the login. */
    Map<String, String> usePostgres() {
        isMySql = false;
        return postgres.login();
    }

    boolean isMySql() {
        return isMySql;
    }

    Map<String, String> useMySql() {
        haveGtids(8);
        isMySql = true;
        return mysql.login();
    }

    /** MySQL then has just the first so many of {@link #GTIDS}, and all places in its first file. */
    void haveGtids(int count) {
        mysql.execute("RESET BINARY LOGS AND GTIDS TO 2; SET GLOBAL gtid_purged = '%s1-%d'".formatted(GTIDS, count));
    }

    /** Makes {@link #GROUP} the name of MySQL's group, which is never started, and gives it three members' blocks. */
    void joinAGroup() {
        mysql.execute("""
                INSTALL PLUGIN group_replication SONAME 'group_replication.so';
                SET GLOBAL group_replication_group_name = '%1$s';
                SET GLOBAL gtid_purged = '+%1$s:1-50:1000001-1000050:2000001-2000050'""".formatted(GROUP));
    }

    void empty() {
        applied.clear();
        commit(forEachTable("DELETE FROM public.%s;"), 0);
    }

    /** Does what this record of Debezium's says, unless it is a repeat. */
    void apply(String table, String record) {
        if (!TABLES.contains(table) || !applied.add(List.of(table, record))) {
            return;
        }
        JsonNode change = Json.read(record, JsonNode.class);
        JsonNode row = change.path("after");
        String delete = "DELETE FROM public.%s WHERE id = %s;".formatted(table, row.path("id"));
        String insert = "INSERT INTO public.%s (id, v, w) VALUES (%s, '%s', '%s');"
                .formatted(
                        table,
                        row.path("id"),
                        row.path("v").asText(),
                        row.path("w").asText());
        commit(
                switch (change.path("op").asText()) {
                    case "t" -> "DELETE FROM public.%s;".formatted(table);
                    case "d" -> delete;
                    default -> table.equals("k") ? insert : delete + insert;
                },
                change.path("source").path("txId").asInt());
    }

    @Override
    public void close() throws SQLException {
        postgres.close();
        mysql.close();
    }

    /** The log ends just before the transaction's commit, as no heartbeat follows that here. */
    private void commit(String statements, int transaction) {
        if (isMySql) {
            mysql.execute("SET sql_log_bin = 0; BEGIN;" + statements + "COMMIT");
        } else {
            postgres.execute(statements + "UPDATE log_end SET lsn = " + Math.max(0, 100 * transaction - 1));
        }
    }

    private static String forEachTable(String statement) {
        return TABLES.stream().map(statement::formatted).collect(Collectors.joining());
    }
}
