package dev.shunt.session.bind;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.algebra.Field;
import dev.shunt.dataflow.Catalog;
import dev.shunt.expression.Typing;
import dev.shunt.memory.MemoryPool;
import dev.shunt.pgwire.ServerRig;
import dev.shunt.session.FakeDatabase;
import dev.shunt.session.syntax.Span;
import dev.shunt.session.transaction.Cancellation;
import dev.shunt.session.transaction.Transaction;
import dev.shunt.session.transaction.WriteMemory;
import dev.shunt.session.write.Affected;
import dev.shunt.session.write.BlindWrites;
import dev.shunt.sql.BoundStatement;
import dev.shunt.sql.StatementBinder;
import dev.shunt.value.SqlException;
import dev.shunt.value.Type;
import dev.shunt.value.Zone;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiteralWriteBinderTest {
    private static final List<String> LITERALS = List.of(
            "NULL",
            "true",
            "0",
            "-0",
            "- 7",
            "007",
            "32768",
            "-2147483648",
            "2147483648",
            "-9223372036854775808",
            "9223372036854775808",
            "1.5",
            "2.",
            "-.5",
            "-0.0",
            "1.005",
            "0.1",
            "1e3",
            "1E-2",
            "1e400",
            "1e-400",
            "1e",
            "''",
            "'it''s'",
            "'abcd  '",
            "' 12 '",
            "'1.5'",
            "'yes'",
            "'NaN'",
            "'2020-02-29'",
            "'2020-02-29 10:00'",
            "'1 day'",
            "DATE '2020-02-29'",
            "timestamp '2020-02-29 10:00'",
            "('1'::int4)",
            "('1.50'::numeric)",
            "'1'::double precision",
            "NULL::text",
            "'abcde'::varchar",
            "'abc'::character",
            "'abc'::char",
            "'1' ::int",
            "'1'::numeric(3,1)",
            "1::text",
            "1 + 1",
            "-'1'",
            "'a' 'b'",
            "E'\\n'",
            "DEFAULT");

    private final FakeDatabase database = new FakeDatabase(ServerRig.TABLES);
    private final Catalog catalog = database.recentCatalog();

    @Test
    void everyLiteralInEveryColumnGivesWhatTheGeneralBinderGives() {
        int accepted = 0;
        for (String literal : LITERALS) {
            for (Field column : catalog.fields("every").orElseThrow().subList(1, 12)) {
                accepted += compare(
                                "INSERT INTO every (id, %s) VALUES (1, %s)".formatted(column.name(), literal),
                                List.of(),
                                List.of())
                        ? 1
                        : 0;
            }
            compare("DELETE FROM item WHERE id = " + literal, List.of(), List.of());
            compare("DELETE FROM pair WHERE b IN ('x', %s) AND a IN (1, 2)".formatted(literal), List.of(), List.of());
        }
        assertThat(accepted).isGreaterThan(200);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO item VALUES (1, 'a', 2), (2, NULL, DEFAULT)",
                "insert into public.\"item\" (QTY, id) values (1, 2) -- done",
                "INSERT INTO item VALUES (1, 'a', 2) ON CONFLICT (id) DO UPDATE SET qty = EXCLUDED.qty, name = excluded.name",
                "INSERT INTO item VALUES (1, 'a', 2) ON CONFLICT (id) DO UPDATE SET qty = EXCLUDED.qty",
                "DELETE FROM item WHERE id IN (1, -2, 3)",
                "DELETE FROM pair WHERE a=-1 AND b = 'x'"
            })
    void takesTheShapesOfIngest(String sql) {
        assertThat(compare(sql, List.of(), List.of())).isTrue();
    }

    @Test
    void typesParametersAsTheGeneralBinderDoes() {
        String insert = "INSERT INTO every (id, price, code) VALUES ($1, $3, $2)";
        List<Object> values = List.of(1L, "ab", new BigDecimal("1.005"));
        assertThat(compare(insert, List.of(), values)).isTrue();
        assertThat(compare(insert, List.of(Type.BIGINT, Type.TEXT, Type.UNKNOWN), values))
                .isTrue();
        assertThat(compare("DELETE FROM pair WHERE a IN ($1, 5) AND b = $2", List.of(), values))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO item VALUES (1, 'a', 2) RETURNING id",
                "INSERT INTO item VALUES (1, 'a', 2) ON CONFLICT (id) DO UPDATE SET qty = EXCLUDED.qty + 1",
                "INSERT INTO item VALUES (1, 'a', 2) ON CONFLICT (id) DO UPDATE SET qty = EXCLUDED.id",
                "INSERT INTO item VALUES (1, 'a', 2) ON CONFLICT (qty) DO UPDATE SET qty = EXCLUDED.qty",
                "INSERT INTO item VALUES ($1, $1, 2)",
                "INSERT INTO item VALUES ($2, 'a', 2)",
                "INSERT INTO item_view VALUES (1, 'a', 2)",
                "DELETE FROM item WHERE id = 1 OR id = 2",
                "DELETE FROM item WHERE id => 1"
            })
    void leavesTheRestAlone(String sql) {
        assertThat(LiteralWriteBinder.bind(Span.of(sql), catalog, new Typing(Zone.UTC), List.of()))
                .isEmpty();
    }

    /** False if the statement was left to the general binder. */
    private boolean compare(String sql, List<Type> types, List<Object> values) {
        Optional<BoundStatement> fast = LiteralWriteBinder.bind(Span.of(sql), catalog, new Typing(Zone.UTC), types);
        fast.ifPresent(bound -> assertThat(effect(() -> bound, values))
                .as(sql)
                .isEqualTo(effect(() -> StatementBinder.bind(sql, catalog, types), values)));
        return fast.isPresent();
    }

    private String effect(Supplier<BoundStatement> binding, List<Object> values) {
        var transaction =
                new Transaction(database, new WriteMemory(MemoryPool.OF_PROCESS, Duration.ZERO), new Cancellation());
        try {
            BoundStatement bound = binding.get();
            Optional<Affected> affected = new BlindWrites(transaction, catalog, values).attempt(bound);
            transaction.countDeletions();
            if (!transaction.hasWrites()) {
                return affected.flatMap(Affected::tag).orElse("has to read");
            }
            assertThat(transaction.commit()).isEmpty();
            return bound.parameterTypes()
                    + database.lastWrite().changes().stream()
                            .map(change -> Arrays.toString(change.key()) + Arrays.toString(change.row()))
                            .collect(Collectors.joining());
        } catch (SqlException e) {
            return e.state().toString();
        }
    }
}
