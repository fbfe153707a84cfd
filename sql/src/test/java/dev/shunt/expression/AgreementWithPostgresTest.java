package dev.shunt.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunt.expression.Expression.Call;
import dev.shunt.testing.Postgres;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import dev.shunt.value.ValueText;
import dev.shunt.value.Zone;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each expression's type, and for each row its text or its error's code, with a real PostgreSQL. */
class AgreementWithPostgresTest {
    private static final List<Object[]> ROWS = SampleTable.rows(24);
    private static final String OUTCOMES = """
            CREATE FUNCTION outcomes(expression text, rows int) RETURNS SETOF text LANGUAGE plpgsql AS $$
            DECLARE result text;
            BEGIN
              FOR wanted IN 0 .. rows - 1 LOOP
                BEGIN
                  EXECUTE format('SELECT pg_typeof(x) || CASE WHEN x IS NULL THEN '' NULL'' ELSE concat('' ='', x) END'
                      || ' FROM (SELECT %s AS x FROM sample WHERE id = $1 OFFSET 0) one', expression)
                      INTO result USING wanted;
                EXCEPTION WHEN OTHERS THEN result := 'ERROR ' || SQLSTATE;
                END;
                RETURN NEXT result;
              END LOOP;
            END $$""";

    private static Connection postgres;

    @BeforeAll
    static void loadSampleTable() throws SQLException {
        postgres = Postgres.shared().freshDatabase();
        Postgres.execute(postgres, OUTCOMES);
        String columns = SampleTable.COLUMNS.stream()
                .map(pool -> pool.name() + " " + pool.type().sqlName())
                .collect(Collectors.joining(", "));
        Postgres.execute(postgres, "CREATE TABLE sample (id int, " + columns + ")");
        for (int id = 0; id < ROWS.size(); id++) {
            String values = Stream.of(ROWS.get(id))
                    .map(value -> value == null ? "NULL" : "'" + ValueText.format(value) + "'")
                    .collect(Collectors.joining(", "));
            Postgres.execute(postgres, "INSERT INTO sample VALUES (" + id + ", " + values + ")");
        }
    }

    @AfterAll
    static void disconnect() throws SQLException {
        postgres.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/New_York"})
    void listedCases(String name) throws SQLException {
        Zone zone = use(name);
        var differences = new ArrayList<String>();
        for (String sql : RandomExpressions.lines("cases.txt")) {
            compare(sql, zone, _ -> true).ifPresent(differences::add);
        }
        assertThat(differences).isEmpty();
    }

    /**
     * Which of two failures is reported, and whether one in an unneeded operand is, depends on PostgreSQL's plan. So a
     * row counts only if no operand fails for it, and if it needs no numeric NaN or infinity, which are refused.
     */
    @ParameterizedTest
    @CsvSource({"UTC, any, 6000", "America/New_York, zoned, 1500", "-3.5, zoned, 500", "America/New_York, shown, 4000"})
    void randomExpressions(String name, String sort, int count) throws SQLException {
        Zone zone = use(name);
        var differences = new ArrayList<String>();
        for (String sql : new RandomExpressions().take(count, sort, 3)) {
            Expression expression = SampleTable.parse(sql, zone);
            Evaluator whole = Evaluator.strict(expression);
            List<Evaluator> parts = parts(expression).map(Evaluator::strict).toList();
            Predicate<Object[]> counts = row -> parts.stream().noneMatch(part -> SampleTable.fails(part, row))
                    && !SampleTable.outcome(whole, row).equals("ERROR " + SqlState.FEATURE_NOT_SUPPORTED.code());
            compare(sql, zone, counts).ifPresent(differences::add);
        }
        assertThat(differences).as("seed %d", RandomExpressions.SEED).isEmpty();
    }

    private static Zone use(String zone) throws SQLException {
        Postgres.execute(postgres, "SET TIME ZONE '" + zone + "'");
        return Zone.ofSetting(zone);
    }

    private static Stream<Expression> parts(Expression expression) {
        return expression instanceof Call call
                ? call.arguments().stream().flatMap(argument -> Stream.concat(Stream.of(argument), parts(argument)))
                : Stream.empty();
    }

    private static Optional<String> compare(String sql, Zone zone, Predicate<Object[]> counts) throws SQLException {
        List<String> ours = ours(sql, zone);
        try (PreparedStatement query = postgres.prepareStatement("SELECT outcomes(?, ?)")) {
            query.setString(1, sql);
            query.setInt(2, ROWS.size());
            ResultSet theirs = query.executeQuery();
            for (int id = 0; theirs.next(); id++) {
                if (!theirs.getString(1).equals(ours.get(id)) && counts.test(ROWS.get(id))) {
                    return Optional.of("%n%s on row %d gives [%s], but PostgreSQL gives [%s]"
                            .formatted(sql, id, ours.get(id), theirs.getString(1)));
                }
            }
        }
        return Optional.empty();
    }

    private static List<String> ours(String sql, Zone zone) {
        try {
            Expression expression = SampleTable.parse(sql, zone);
            Evaluator evaluator = Evaluator.strict(expression);
            String type = expression.type().unconstrained().sqlName() + " ";
            return ROWS.stream()
                    .map(row ->
                            (SampleTable.fails(evaluator, row) ? "" : type) + SampleTable.outcome(evaluator, row, zone))
                    .toList();
        } catch (SqlException refused) {
            return Collections.nCopies(ROWS.size(), "ERROR " + refused.state().code());
        }
    }
}
