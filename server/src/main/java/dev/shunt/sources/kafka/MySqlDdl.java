package dev.shunt.sources.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One of MySQL's statements of DDL. It knows the forms that change no rows, and takes every other for one that does. */
final class MySqlDdl {
    /** The server runs what is in a comment that begins with an exclamation mark. */
    private static final Pattern TOKEN = Pattern.compile(
            "(?<skipped>/\\*M?!\\d*|\\*/|/\\*.*?\\*/|(?:#|--\\s)[^\\n]*)|(?<text>'(?:[^'\\\\]++|\\\\.|'')*+')"
                    + "|(?<quoted>`(?:[^`]++|``)*+`|\"(?:[^\"\\\\]++|\\\\.|\"\")*+\")|[\\w$\\x{80}-\\x{FFFF}]+|\\S",
            Pattern.DOTALL);

    private static final String TABLE = "\\S+(?: \\. \\S+)?";
    private static final String COLUMN =
            "(?: COLUMN)?+(?: IF(?: NOT)? EXISTS)?+ (?!(?:PARTITION|PRIMARY|SYSTEM|PERIOD|\\() )(\\S+)";
    private static final String ALTER_TABLE = "ALTER(?: ONLINE)? TABLE(?: IF EXISTS)?+";

    private static final Pattern CASCADE = Pattern.compile("\\bON (DELETE|UPDATE) (CASCADE|SET NULL|SET DEFAULT)\\b");
    private static final Pattern DROPS_DATABASE = Pattern.compile("(DROP|CREATE OR REPLACE) (DATABASE|SCHEMA) .*");
    private static final Pattern MOVES_TABLES = Pattern.compile(
            "(RENAME|DROP) TABLES? .*|ALTER .* (RENAME (?!(COLUMN|INDEX|KEY) )|(WITH|CONVERT) TABLE ).*");
    private static final Pattern MOVED_TABLE =
            Pattern.compile(" (?:TABLES?(?: IF EXISTS)?|TO|,) (?:(\\S+) \\. )?(\\S+)");
    private static final Pattern HARMLESS = Pattern.compile(
            "(CREATE( UNIQUE| FULLTEXT| SPATIAL)? INDEX|DROP INDEX(?!( IF EXISTS)? `PRIMARY )|CREATE TABLE IF NOT EXISTS) .*");
    private static final Pattern ALTER =
            Pattern.compile(ALTER_TABLE + " " + TABLE + "(?: NOWAIT| WAIT \\d+(?: \\. \\d+)?)?+ (.*)");

    private static final Pattern OF_THE_PRIMARY_KEY =
            Pattern.compile(".* PRIMARY KEY\\b.*|DROP (INDEX|KEY|CONSTRAINT)( IF EXISTS)? `?PRIMARY");

    private static final Pattern HARMLESS_CLAUSE =
            Pattern.compile("((ADD|DROP|ALTER|RENAME) (INDEX|KEY|UNIQUE|FULLTEXT|SPATIAL|FOREIGN|CONSTRAINT|CHECK) .*"
                    + "|ALTER( COLUMN)? \\S+ (SET|DROP) DEFAULT\\b.*|(ALGORITHM|LOCK|COMMENT|AUTO_INCREMENT|ROW_FORMAT)( =)? \\S+"
                    + "|ENGINE( =)? INNODB|FORCE|(EN|DIS)ABLE KEYS)");
    private static final Pattern ADD = Pattern.compile("ADD" + COLUMN + " (.*)");
    private static final Pattern ADD_LIST = Pattern.compile("ADD(?: COLUMN)?(?: IF NOT EXISTS)? \\( (.*) \\)");
    private static final Pattern GIVES_VALUES =
            Pattern.compile("(?<!\\S)(DEFAULT(?! NULL)|NOT NULL|AS|AUTO_INCREMENT|SERIAL|KEY|TIMESTAMP(?!.* NULL))\\b");
    private static final Pattern DROP_OR_MODIFY = Pattern.compile("(?:DROP|MODIFY)" + COLUMN + ".*");
    private static final Pattern CHANGE = Pattern.compile("CHANGE" + COLUMN + " (\\S+) .*");
    private static final Pattern RENAME = Pattern.compile("RENAME COLUMN (\\S+) TO (\\S+)");

    private static final Pattern CREATE = Pattern.compile("CREATE [^(]*\\( (.*)");
    private static final Pattern GENERATED = Pattern.compile("(\\S+) .* AS \\( .*");

    private static final String NAMED = " (?:(\\S+) \\. )?(\\S+)";
    private static final Pattern ALTERED_TABLE = Pattern.compile("^" + ALTER_TABLE + NAMED);
    private static final Pattern TRUNCATED_TABLE = Pattern.compile("^TRUNCATE(?: TABLE\\b)?+" + NAMED);

    /** Amazon's RDS logs its own bookkeeping as statements, every few minutes. */
    private static final Pattern NO_WRITE = Pattern.compile(
            "|(BEGIN|COMMIT|ROLLBACK|SAVEPOINT|RELEASE|XA|CREATE|ALTER|DROP|RENAME|TRUNCATE|GRANT|REVOKE|FLUSH|ANALYZE"
                    + "|OPTIMIZE|REPAIR|SET PASSWORD|SET DEFAULT ROLE)\\b.*|(INSERT INTO|DELETE FROM) MYSQL \\. RDS_.*");

    private static final Pattern CREATE_FROM_A_QUERY =
            Pattern.compile("CREATE( OR REPLACE)?( TEMPORARY)? TABLE .* SELECT .*");

    /** In capitals, with a space between tokens. A quoted name has a backtick before it, and NUL for each space. */
    private final String text;

    MySqlDdl(String statement) {
        var tokens = new ArrayList<String>();
        for (Matcher token = TOKEN.matcher(statement); token.find(); ) {
            String word = token.group();
            if (token.group("quoted") != null) {
                tokens.add("`"
                        + word.substring(1, word.length() - 1)
                                .replace("``", "`")
                                .replaceAll("\\s", "\0"));
            } else if (token.group("skipped") == null) {
                tokens.add(token.group("text") == null ? word : "''");
            }
        }
        text = String.join(" ", tokens).toUpperCase(Locale.ROOT);
    }

    /** Whether it declares a foreign key that writes to its table. */
    boolean cascades() {
        return CASCADE.matcher(text).find();
    }

    boolean dropsDatabase() {
        return DROPS_DATABASE.matcher(text).matches();
    }

    /**
     * Whether it may drop, rename or exchange this table.
     *
     * @param affected the database of one of its tables, which is that of all unless it names some
     */
    boolean moves(String database, String table, String affected) {
        String implied = text.contains(" . ") ? database : affected;
        return MOVES_TABLES.matcher(text).matches()
                && MOVED_TABLE
                        .matcher(text)
                        .results()
                        .anyMatch(moved -> isSame(table, nameIn(moved, 2))
                                && isSame(database, moved.group(1) == null ? implied : nameIn(moved, 1)));
    }

    /**
     * Whether its table has the same rows afterwards, but for the columns that this adds to {@code altered}.
     *
     * @param renamed the names that columns have given up. It adds to those too
     */
    boolean keepsRows(Set<String> altered, Set<String> renamed) {
        // The clauses take effect together.
        RENAME.matcher(text).results().forEach(rename -> renamed.add(nameIn(rename, 1)));
        Matcher alter = ALTER.matcher(text);
        return alter.matches()
                ? clausesOf(alter.group(1)).stream().allMatch(clause -> follow(clause, altered, renamed))
                : HARMLESS.matcher(text).matches();
    }

    /**
     * Whether it surely alters, drops or renames this table.
     *
     * @param table with its database
     * @param current the session's database
     */
    boolean redefines(String table, String current) {
        return names(ALTERED_TABLE, table, current)
                || (text.matches("(RENAME|DROP) TABLES? .*") && names(MOVED_TABLE, table, current));
    }

    /** Whether it may insert, update or delete rows, of any table. */
    boolean mayWrite() {
        return !NO_WRITE.matcher(text).matches()
                || CREATE_FROM_A_QUERY.matcher(text).matches();
    }

    /** All of its transaction, or to a savepoint. */
    boolean rollsBack() {
        return text.startsWith("ROLLBACK");
    }

    boolean truncates(String table, String current) {
        return names(TRUNCATED_TABLE, table, current);
    }

    private boolean names(Pattern form, String table, String current) {
        return form.matcher(text)
                .results()
                .anyMatch(named ->
                        isSame(table, (named.group(1) == null ? current : nameIn(named, 1)) + "." + nameIn(named, 2)));
    }

    /** Those of a {@code CREATE TABLE}. */
    Set<String> generatedColumns() {
        return namesIn(CREATE, GENERATED);
    }

    /** The server then computes the generated columns again, and logs no row. */
    boolean retypesAColumn() {
        return clausesIn(ALTER).anyMatch(clause -> clause.startsWith("MODIFY ") || clause.startsWith("CHANGE "));
    }

    List<String> newNamesOf(Set<String> columns) {
        return RENAME.matcher(text)
                .results()
                .filter(rename -> columns.contains(nameIn(rename, 1)))
                .map(rename -> nameIn(rename, 2))
                .toList();
    }

    private Set<String> namesIn(Pattern statement, Pattern clause) {
        return clausesIn(statement)
                .filter(HARMLESS_CLAUSE.asMatchPredicate().negate())
                .map(clause::matcher)
                .filter(Matcher::matches)
                .map(match -> nameIn(match, 1))
                .collect(Collectors.toSet());
    }

    private Stream<String> clausesIn(Pattern statement) {
        Matcher list = statement.matcher(text);
        return list.matches() ? clausesOf(list.group(1)).stream() : Stream.empty();
    }

    private static boolean follow(String clause, Set<String> altered, Set<String> renamed) {
        if (OF_THE_PRIMARY_KEY.matcher(clause).matches()) {
            return false;
        } else if (HARMLESS_CLAUSE.matcher(clause).matches()) {
            return true;
        } else if (ADD.matcher(clause) instanceof Matcher add && add.matches()) {
            if (GIVES_VALUES.matcher(add.group(2)).find() || renamed.contains(nameIn(add, 1))) {
                altered.add(nameIn(add, 1));
            }
        } else if (DROP_OR_MODIFY.matcher(clause) instanceof Matcher column && column.matches()) {
            altered.add(nameIn(column, 1));
        } else if (CHANGE.matcher(clause) instanceof Matcher change && change.matches()) {
            altered.addAll(List.of(nameIn(change, 1), nameIn(change, 2)));
        } else if (RENAME.matcher(clause) instanceof Matcher rename && rename.matches()) {
            if (altered.contains(nameIn(rename, 1)) || renamed.contains(nameIn(rename, 2))) {
                altered.add(nameIn(rename, 2));
            }
        } else {
            return false;
        }
        return true;
    }

    private static List<String> clausesOf(String list) {
        var clauses = new ArrayList<String>();
        var clause = new ArrayList<String>();
        int depth = 0;
        for (String token : list.split(" ", -1)) {
            depth += token.equals("(") ? 1 : token.equals(")") ? -1 : 0;
            if (depth == 0 && token.equals(",")) {
                clauses.add(String.join(" ", clause));
                clause.clear();
            } else {
                clause.add(token);
            }
        }
        clauses.add(String.join(" ", clause));
        return clauses.stream().flatMap(MySqlDdl::onePerColumn).toList();
    }

    private static Stream<String> onePerColumn(String clause) {
        Matcher list = ADD_LIST.matcher(clause);
        return list.matches() ? clausesOf(list.group(1)).stream().map("ADD "::concat) : Stream.of(clause);
    }

    /** As far as the names of topics tell. */
    private static boolean isSame(String name, String other) {
        return Ends.topicOf("", name).equalsIgnoreCase(Ends.topicOf("", other));
    }

    private static String nameIn(MatchResult match, int group) {
        return match.group(group).replaceFirst("^`", "").replace('\0', ' ').toLowerCase(Locale.ROOT);
    }
}
