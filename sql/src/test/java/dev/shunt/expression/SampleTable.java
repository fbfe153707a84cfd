package dev.shunt.expression;

import dev.shunt.algebra.Field;
import dev.shunt.algebra.Relation;
import dev.shunt.algebra.Schema;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import dev.shunt.value.Type.Kind;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** A table with a column of each type, whose values are few and awkward. */
public final class SampleTable {
    record Pool(String name, Type type, List<String> values) {
        Pool(String name, Type type, String values) {
            this(name, type, List.of(values.split(";", -1)));
        }
    }

    static final List<Pool> COLUMNS = List.of(
            new Pool("b", Type.BOOLEAN, "t;f"),
            new Pool("c", Type.BOOLEAN, "t;f"),
            new Pool("s", Type.SMALLINT, "0;1;-1;7;32767;-32768"),
            new Pool("i", Type.INT, "0;1;2;3;4;-1;2147483647;-2147483648"),
            new Pool("j", Type.INT, "0;1;2;3;-1;9999;10000;-2147483648"),
            new Pool("l", Type.BIGINT, "0;2;-1;123456789012;9223372036854775807;-9223372036854775808"),
            new Pool("n", Type.NUMERIC, "0;1;1.000;-0.5;2.675;0.00001234;99999.99995;-123456789012345678901.25"),
            new Pool("m", new Type(Kind.NUMERIC, 8, 2), "0;1;1.25;1.5;2;2.5;-0.01;999999.99"),
            new Pool("f", Type.DOUBLE, "0;-0;1;2.5;-3.5;0.1;1e300;1e-300;123456.789;NaN;Infinity;-Infinity"),
            new Pool("t", Type.TEXT, ";a;ab;Abc; a b ;a,b,,c;50%;héé 😀x;12"),
            new Pool("v", new Type(Kind.VARCHAR, 5, Type.UNCONSTRAINED), ";a;b;ab;AB1;é"),
            new Pool("d", Type.DATE, "2024-02-29;2023-01-01;2020-12-31;1969-12-31;2000-01-01;0044-03-15 BC"),
            new Pool(
                    "ts",
                    Type.TIMESTAMP,
                    "2024-02-29;2024-01-31 12:30:45.678901;1969-12-31 23:59:59.5;2000-10-01 00:00:01;0001-01-01 06:00 BC"),
            new Pool("p", Type.INTERVAL, "0;1 mon;30 days;24:00;1 day;-1 year 2 days;14 mons -3 days 04:05:06.789"),
            new Pool(
                    "z",
                    Type.TIMESTAMPTZ,
                    "2024-03-10 07:00+00;2024-11-03 05:30+00;2024-11-03 06:30:00.5+00;2024-03-09 07:30+00;1999-12-31 23:59:59.5+00;1960-06-01 12:00+00"),
            new Pool("h", Type.TIME, "00:00;24:00;12:30:45.678901;23:59:59.5"),
            new Pool("r", Type.REAL, "0;-0;1;0.1;2.5;16777216;1234567;3e38;1e-38;NaN;-Infinity"),
            new Pool("k", new Type(Kind.CHAR, 3, Type.UNCONSTRAINED), ";a;ab;a b;é;12"),
            new Pool(
                    "u",
                    Type.of(Kind.UUID),
                    "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11;00000000-0000-0001-8000-000000000001"),
            new Pool(
                    "o",
                    Type.JSONB,
                    "null;1.0;1;\"a\";true;[];{};[1, \"a\", null, [2], {\"a\": 1}];{\"b\": [1, 2], \"a\": {\"b\": null}, \"ab\": \"x\\n\"}"),
            new Pool(
                    "w",
                    Type.of(Kind.JSON),
                    "null; 1.0e1;\"a\";[ 1,\"a\" , null,[2 ],{\"a\":1}];{\"b\":[1,2],\"a\":true, \"a\" : {\"b\":null}}"),
            new Pool("ia", Type.INT.array(), "{};{1};{1,2,3};{2,NULL,1,2}"),
            new Pool("ta", Type.TEXT.array(), "{};{a};{a,b};{b,0};{\"a b\",NULL,\"\",\"null\"}"));

    private static final Schema SCHEMA = new Schema() {
        @Override
        public Optional<List<Field>> fields(String name) {
            return Optional.of(COLUMNS.stream()
                    .map(pool -> new Field(pool.name(), pool.type()))
                    .toList());
        }

        @Override
        public Optional<TableDefinition> table(String name) {
            return Optional.empty();
        }
    };

    private SampleTable() {}

    public static Expression parse(String sql) {
        return parse(sql, Zone.UTC);
    }

    public static Expression parse(String sql, Zone zone) {
        var query = (BoundStatement.Query)
                StatementBinder.bind("SELECT " + sql + " FROM sample", SCHEMA, new Typing(zone), List.of());
        return ((Relation.Project) query.rows()).columns().getFirst();
    }

    public static List<Object[]> rows(int count) {
        var random = new Random(count);
        return Stream.generate(
                        () -> COLUMNS.stream().map(pool -> pick(pool, random)).toArray())
                .limit(count)
                .toList();
    }

    public static List<String> names() {
        return COLUMNS.stream().map(Pool::name).toList();
    }

    /** The value as text, "NULL", or "ERROR" and the code. */
    public static String outcome(Evaluator evaluator, Object[] row) {
        return outcome(evaluator, row, Zone.UTC);
    }

    public static String outcome(Evaluator evaluator, Object[] row, Zone zone) {
        try {
            Object value = evaluator.evaluate(row);
            return value == null ? "NULL" : "=" + ValueText.format(value, zone);
        } catch (SqlException failure) {
            return "ERROR " + failure.state().code();
        }
    }

    public static boolean fails(Evaluator evaluator, Object[] row) {
        return outcome(evaluator, row).startsWith("ERROR");
    }

    private static Object pick(Pool pool, Random random) {
        int choice = random.nextInt(pool.values().size() + 1);
        return choice == pool.values().size()
                ? null
                : ValueText.parse(pool.values().get(choice), pool.type());
    }
}
