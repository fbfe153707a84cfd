import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import net.sf.jsqlparser.expression.*;
import net.sf.jsqlparser.expression.operators.relational.*;
import net.sf.jsqlparser.parser.*;

/** Shows how JSqlParser groups operators, what it accepts, and how long it takes. The argument is a graph's folder. */
public class ParserProbe {
    static String tree(Expression e) {
        return switch (e) {
            case BinaryExpression b -> "[" + tree(b.getLeftExpression()) + " " + b.getStringExpression() + " " + tree(b.getRightExpression()) + "]";
            case NotExpression n -> "[NOT " + tree(n.getExpression()) + "]";
            case SignedExpression s -> "[" + s.getSign() + tree(s.getExpression()) + "]";
            case IsNullExpression n -> "[" + tree(n.getLeftExpression()) + " ISNULL]";
            case IsBooleanExpression n -> "[" + tree(n.getLeftExpression()) + " ISBOOL]";
            case InExpression n -> "[" + tree(n.getLeftExpression()) + " IN " + tree(n.getRightExpression()) + "]";
            case Between n -> "[" + tree(n.getLeftExpression()) + " BETWEEN " + tree(n.getBetweenExpressionStart()) + " , " + tree(n.getBetweenExpressionEnd()) + "]";
            case CastExpression c -> "[" + tree(c.getLeftExpression()) + " :: " + c.getColDataType() + "]";
            default -> e.toString();
        };
    }

    static Object parse(String sql, boolean complex) throws Exception {
        return CCJSqlParserUtil.newParser(sql).withAllowComplexParsing(complex).Statement();
    }

    public static void main(String[] args) throws Exception {
        for (String e : List.of("a IN (1,2) AND b = 1 OR c", "NOT a = b AND c", "a = b IS NULL", "a + 1 IS NULL", "a IS NULL = b", "a IS NULL IS NULL", "a < b IS TRUE",
                "a IS DISTINCT FROM b AND c", "a = b IS DISTINCT FROM c", "a IS DISTINCT FROM b = c", "-a::int", "-a ^ 2", "a * b ^ c", "a ^ b ^ c", "a || b + c", "a + b || c", "a || b = c", "a IN (1) = b", "a IN (1) IS NULL",
                "a BETWEEN 1 AND 2 = b", "a LIKE b || c", "a LIKE b = c", "NOT NOT NOT a", "- - a", "a = NOT b", "a - INTERVAL '1' DAY * 2", "INTERVAL '1 day' + d", "a::int::text", "x::double precision * 2",
                "EXISTS (SELECT 1) IS TRUE", "EXISTS (SELECT 1) = b", "coalesce(a > b, false)", "a IS UNKNOWN", "a BETWEEN SYMMETRIC 1 AND 2", "$1::int + $2", "'a\\' || 'b'", "E'a\\'b'", "a%-b", "1 /* a /* b */ c */ + 2", "a // b\n + c")) {
            try {
                var select = (net.sf.jsqlparser.statement.select.PlainSelect) parse("SELECT " + e, true);
                var item = select.getSelectItem(0);
                System.out.println(e + "   =>   " + tree(item.getExpression()) + (item.getAlias() == null ? "" : " ALIAS" + item.getAlias()));
            } catch (Throwable failure) {
                System.out.println(e + "   =>   REFUSED");
            }
        }
        for (String sql : List.of("SELECT TOP 5 a FROM t", "SELECT a FROM t QUALIFY a = 1", "SELECT a FROM t WITH (NOLOCK)", "SELECT a FROM t, u WHERE t.a = u.a (+)", "SELECT * EXCEPT (a) FROM t", "SELECT `a` FROM t LIMIT 1, 2", "SELECT a FROM t JOIN u", "SELECT a FROM t FINAL",
                "CREATE TABLE t (a INT PRIMARY KEY BANANA SPLIT)", "CREATE MATERIALIZED VIEW v AS SELECT 1 WITH DATA", "CREATE MATERIALIZED VIEW v (a) AS VALUES (1)", "SELECT low, high, minus, sample, top, ignore, connect, semi, global, final, qualify FROM t", "SELECT minus FROM t", "SELECT semi FROM t", "SELECT connect FROM t", "SELECT global FROM t", "SELECT sample FROM t","SELECT top FROM t", "SELECT a FROM t JOIN u JOIN v ON true ON true")) {
            String verdict = "accepted";
            try { parse(sql, true); } catch (Throwable failure) { verdict = "REFUSED"; }
            System.out.println(verdict + "  " + sql);
        }
        var texts = new ArrayList<String>();
        try (var paths = Files.walk(Path.of(args[0]))) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) texts.add(Files.readString(path));
        }
        for (int round = 0; round < 8; round++) {
            long start = System.nanoTime();
            for (String text : texts) parse(text, true);
            System.out.println(texts.size() + " files: " + (System.nanoTime() - start) / 1_000_000 + " ms");
        }
        for (int round = 0; round < 3; round++) {
            long start = System.nanoTime();
            for (int i = 0; i < 2000; i++) parse("SELECT a, b FROM t WHERE id = " + i, true);
            System.out.println("lookup: " + (System.nanoTime() - start) / 2_000_000 + " us");
        }
        for (String shape : List.of("(%s + 1)", "coalesce(%s, 0)", "CASE WHEN (%s > 0) THEN 1 ELSE 0 END", "(SELECT %s FROM t)")) {
            String e = "a";
            for (int depth = 1; depth <= 16; depth++) {
                e = shape.formatted(e);
                if (depth % 4 != 0) continue;
                String sql = "SELECT " + e;
                long start = System.nanoTime();
                var task = new FutureTask<>(() -> parse(sql, true));
                Thread.ofPlatform().daemon().start(task);
                try { task.get(3, TimeUnit.SECONDS); } catch (Exception failure) { System.out.println(shape + " depth " + depth + ": " + failure.getClass().getSimpleName()); break; }
                System.out.println(shape + " depth " + depth + ": " + (System.nanoTime() - start) / 1_000_000 + " ms");
            }
        }
    }
}
