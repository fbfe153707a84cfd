package dev.shunt.differential.model;

import static dev.shunt.differential.model.Domain.BOOLEAN;
import static dev.shunt.differential.model.Domain.DATE;
import static dev.shunt.differential.model.Domain.DOUBLE;
import static dev.shunt.differential.model.Domain.INTEGER;
import static dev.shunt.differential.model.Domain.MIXED;
import static dev.shunt.differential.model.Domain.MONEY;
import static dev.shunt.differential.model.Domain.PICKED;
import static dev.shunt.differential.model.Domain.TEXT;
import static dev.shunt.differential.model.Domain.TIMESTAMP;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Draws expressions that never fail, over the columns of a FROM clause or over keys and aggregates. */
final class Scope {
    /**
     * In a template, a hole names the domain of an operand, and '*' is any one domain. A '#' asks for a literal, and all
     * holes with '@' get the same operand.
     */
    private static final Pattern HOLE = Pattern.compile("\\{([#@]?)([A-Z]+|\\*)}");

    static final List<String> PERIODS = List.of("hour", "day", "week", "month", "quarter", "year");

    private static final List<String> OF_ANY_DOMAIN = List.of(
            "COALESCE({*}, {*})",
            "CASE WHEN {BOOLEAN} THEN {*} ELSE {*} END",
            "CASE WHEN {BOOLEAN} THEN {*} END",
            "CASE {INTEGER} WHEN 1 THEN {*} WHEN 2 THEN {*} ELSE {#*} END",
            "NULLIF({*}, {#*})");

    private static final Map<Domain, List<String>> TEMPLATES = Map.of(
            INTEGER,
            templates("""
                    ({INTEGER} + {INTEGER}); ({INTEGER} - {INTEGER}); ({INTEGER} * 2); ({INTEGER} / 2); ({INTEGER} % 3)
                    ABS({INTEGER}); (- {INTEGER}); LENGTH({TEXT}); GREATEST({INTEGER}, {INTEGER}); {MONEY}::BIGINT
                    CAST(EXTRACT(MONTH FROM {DATE}) AS INT); ({DATE} - {DATE}); ({INTEGER} / NULLIF({INTEGER}, 0))
                    CASE WHEN {@INTEGER} <> 0 THEN 12 / {@INTEGER} ELSE 0 END; CASE WHEN {BOOLEAN} THEN 1 ELSE 0 END
                    CARDINALITY({ARRAY}); ({ARRAY})[2]"""),
            MONEY,
            templates("""
                    ({MONEY} + {MONEY}); ({MONEY} - {INTEGER}); ({MONEY} * {INTEGER}); ROUND({PICKED}::NUMERIC, 2)
                    CAST({MIXED} AS NUMERIC(30,2)); ABS({MONEY}); LEAST({MONEY}, {MONEY})"""),
            MIXED,
            templates("""
                    ({MIXED} + {MIXED}); ({MIXED} * {MONEY}); ({MONEY} / 3); ({MIXED} / NULLIF({MONEY}, 0))
                    ({INTEGER} * 0.5); ROUND({MONEY}, 1); FLOOR({MONEY}); EXTRACT(DAY FROM {TIMESTAMP})
                    EXTRACT(YEAR FROM {DATE}); EXTRACT(EPOCH FROM {INTERVAL}); COALESCE({MONEY}, 0); ({MIXED} * 1)"""),
            DOUBLE,
            templates("({DOUBLE} + {DOUBLE}); ({DOUBLE} - {INTEGER}); ABS({DOUBLE}); {INTEGER}::FLOAT8"),
            TEXT,
            templates("""
                    ({TEXT}::TEXT || {TEXT}); UPPER({TEXT}); SUBSTRING({TEXT}::TEXT FROM 1 FOR 1); CAST({INTEGER} AS TEXT)
                    REPLACE({TEXT}, 'a', 'b'); CAST({MIXED} AS TEXT); LEFT({TEXT}, 1); TRIM({TEXT})
                    ({JSONB} ->> 'a'); CAST({PADDED} AS TEXT); REGEXP_REPLACE({TEXT}, '[a-b]+', 'x')"""),
            BOOLEAN,
            templates("""
                    ({*} = {*}); ({*} = {#*}); ({*} <> {#*}); ({*} < {*}); ({*} >= {#*}); ({*} <= {#*}); ({*} > {#*})
                    ({*} IS NULL); ({*} IS NOT NULL); ({*} IS DISTINCT FROM {*}); ({*} IS NOT DISTINCT FROM {#*})
                    ({*} IN ({#*}, {#*}, {#*})); ({*} NOT IN ({#*}, {*})); ({*} BETWEEN {#*} AND {*})
                    ({BOOLEAN} OR {BOOLEAN}); ({BOOLEAN} OR {BOOLEAN}); ({BOOLEAN} AND {BOOLEAN}); (NOT {BOOLEAN})
                    ({BOOLEAN} IS NOT TRUE); ({TEXT} LIKE 'a%'); ({TEXT} NOT LIKE '_'); ({INTEGER} <= {MONEY})
                    ({@*} < {#*} OR {@*} > {#*}); ({@*} IS NULL OR {@*} = {#*}); ({@*} >= {#*} AND {@*} < {#*})
                    ({INTEGER} > 1.5); (({@BOOLEAN} AND {BOOLEAN}) OR ({@BOOLEAN} AND {BOOLEAN}))
                    ({INTEGER} = ANY ({ARRAY})); ({JSONB} @> {JSONB}); ({INSTANT} < {TIMESTAMP})"""),
            DATE,
            templates("({DATE} + 1); {TIMESTAMP}::DATE; CAST(date_trunc('month', {DATE}::TIMESTAMP) AS DATE)"),
            TIMESTAMP,
            templates("""
                    date_trunc('day', {TIMESTAMP}); date_trunc('month', {TIMESTAMP}); date_trunc('hour', {TIMESTAMP})
                    ({TIMESTAMP} + {INTERVAL}); ({DATE} - {INTERVAL}); date_trunc('week', {TIMESTAMP})
                    date_trunc('year', {TIMESTAMP}); {DATE}::TIMESTAMP; ({INSTANT} AT TIME ZONE 'America/New_York')"""),
            Domain.INTERVAL,
            templates("({TIMESTAMP} - {TIMESTAMP})"),
            Domain.INSTANT,
            templates(
                    "date_trunc('day', {INSTANT}); date_trunc('month', {DATE}); ({INSTANT} + {INTERVAL}); {TIMESTAMP}::TIMESTAMPTZ"));

    private static final Map<Domain, List<String>> AGGREGATES = Map.of(
            INTEGER,
            templates(
                    "COUNT(*); COUNT(*); COUNT({*}); COUNT(DISTINCT {*}); MIN({INTEGER}); MAX({INTEGER}); PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY {INTEGER})"),
            MONEY,
            templates("SUM({MONEY}); SUM({MONEY}); SUM(DISTINCT {MONEY}); MIN({MONEY}); MAX({MONEY})"),
            MIXED,
            templates("""
                    SUM({MIXED}); SUM({INTEGER}); SUM({INTEGER}); AVG({INTEGER}); AVG({MIXED}); AVG({MONEY})
                    AVG(DISTINCT {INTEGER}); SUM(DISTINCT {VARIED}); STDDEV({MONEY}); VAR_POP({INTEGER})"""),
            PICKED,
            templates("MIN({PICKED}); MAX({PICKED}); SUM(DISTINCT {PICKED}); SUM({PICKED})"),
            DOUBLE,
            templates("SUM({DOUBLE}); MIN({DOUBLE}); MAX({DOUBLE})"),
            BOOLEAN,
            templates("BOOL_AND({BOOLEAN}); BOOL_OR({BOOLEAN})"),
            TEXT,
            templates(
                    "MIN({TEXT}); MAX({TEXT}); STRING_AGG({@TEXT}::TEXT, '' ORDER BY {@TEXT}::TEXT); STRING_AGG(DISTINCT {@TEXT}::TEXT, '' ORDER BY {@TEXT}::TEXT)"),
            Domain.ARRAY,
            templates("MAX({ARRAY}); ARRAY_AGG({@INTEGER}::INT ORDER BY {@INTEGER}::INT DESC)"),
            Domain.UUID,
            templates("MODE() WITHIN GROUP (ORDER BY {UUID})"),
            Domain.JSONB,
            templates("MODE() WITHIN GROUP (ORDER BY {JSONB})"));

    record Term(String sql, Domain domain) {}

    private final Dice dice;
    private final List<Term> terms;
    private final Optional<Scope> aggregated;

    private Scope(Dice dice, List<Term> terms, Optional<Scope> aggregated) {
        this.dice = dice;
        this.terms = terms;
        this.aggregated = aggregated;
    }

    static Scope of(Dice dice, List<String> references) {
        List<Term> terms = references.stream()
                .map(reference -> new Term(reference, Domain.of(reference)))
                .toList();
        return new Scope(dice, terms, Optional.empty());
    }

    /** What can be said of the groups of this scope's rows. */
    Scope groupedBy(List<String> keys) {
        List<Term> keyTerms =
                keys.stream().map(key -> new Term(key, domainOfKey(key))).toList();
        return new Scope(dice, keyTerms, Optional.of(this));
    }

    /** A key has the domain of the one column in it, or else is an integer constant. */
    static Domain domainOfKey(String key) {
        int column = key.indexOf("r_");
        return column < 0 ? INTEGER : Domain.of(key.substring(column)).merged();
    }

    /** A key that tells fewer rows apart, if its domain has one. */
    static String coarser(String key, Dice dice) {
        String template = switch (domainOfKey(key)) {
            case INTEGER -> dice.oneOf("(%s %% 2)", "COALESCE(%s, 0)");
            case TEXT -> "LEFT(%s, 1)";
            case TIMESTAMP, INSTANT -> "date_trunc('" + dice.pick(PERIODS) + "', %s)";
            case DATE -> "CAST(date_trunc('month', %s::TIMESTAMP) AS DATE)";
            default -> "%s";
        };
        return template.formatted(key);
    }

    List<Term> terms() {
        return terms;
    }

    String groupingKey() {
        String column = dice.pick(terms).sql();
        return dice.percent(Domain.of(column) == TIMESTAMP ? 75 : 25) ? coarser(column, dice) : column;
    }

    /** Mostly a domain of which there is a column. */
    Domain likelyDomain() {
        if (aggregated.isPresent()) {
            return dice.percent(60)
                    ? dice.oneOf(INTEGER, INTEGER, MIXED)
                    : aggregated.get().likelyDomain();
        }
        return dice.percent(90) && !terms.isEmpty() ? dice.pick(terms).domain() : Domain.draw(dice);
    }

    String expression(Domain domain) {
        return expression(domain, dice.tame() && dice.percent(80) ? 0 : dice.oneOf(0, 0, 0, 1, 1, 2));
    }

    String predicate() {
        return fill(dice.pick(TEMPLATES.get(BOOLEAN)), likelyDomain(), dice.oneOf(0, 0, 0, 1));
    }

    /** A comparison that is sure to hold an aggregate. */
    String aggregatePredicate() {
        Domain domain = dice.oneOf(INTEGER, INTEGER, MIXED, MONEY);
        return "(%s %s %s)".formatted(aggregate(domain), dice.oneOf(">", ">=", "<", "<>"), domain.literal(dice));
    }

    String aggregate(Domain domain) {
        Scope rows = aggregated.orElseThrow();
        if (domain == MONEY && dice.percent(10) && rows.column(DOUBLE).isPresent()) {
            return rows.fill("ROUND(AVG({@DOUBLE}) FILTER (WHERE ABS({@DOUBLE}) < 1000)::NUMERIC, 2)", DOUBLE, 0);
        }
        if (domain == TEXT && dice.percent(40) && rows.column(Domain.INTERVAL).isPresent()) {
            return rows.fill(dice.oneOf("CAST(SUM({*}) AS TEXT)", "CAST(AVG({*}) AS TEXT)"), Domain.INTERVAL, 0);
        }
        Optional<String> column =
                rows.column(domain).or(() -> domain == MIXED ? rows.column(INTEGER) : Optional.empty());
        if (dice.tame() && column.isPresent() && (domain == MIXED || domain == MONEY) && dice.percent(70)) {
            return "SUM(" + column.get() + ")";
        }
        List<String> templates =
                AGGREGATES.getOrDefault(domain, List.of("MIN({%s})".formatted(domain), "MAX({%s})".formatted(domain)));
        String call = rows.fill(dice.pick(templates), rows.likelyDomain(), dice.oneOf(0, 0, 0, 1));
        return dice.percent(15) ? "%s FILTER (WHERE %s)".formatted(call, rows.predicate()) : call;
    }

    /** Equates a column here with one there, often the first, which is likely to be a key. */
    Optional<String> equalityWith(Scope other, boolean plain) {
        Optional<Term> first = other.terms.stream().findFirst().filter(_ -> dice.percent(dice.tame() ? 80 : 35));
        Domain domain = first.map(Term::domain).orElse(dice.percent(50) ? INTEGER : likelyDomain());
        Domain otherDomain = domain == INTEGER && dice.percent(10) ? MIXED : domain;
        String template = plain || dice.percent(88)
                ? "(%s = %s)"
                : domain == INTEGER && dice.percent(60) ? "((%s + 1) = %s)" : "(%s IS NOT DISTINCT FROM %s)";
        Optional<String> there = first.map(Term::sql).or(() -> other.column(otherDomain));
        return column(domain).flatMap(here -> there.map(it -> template.formatted(here, it)));
    }

    Optional<String> column(Domain domain) {
        return dice.any(
                terms.stream().filter(term -> domain.includes(term.domain())).map(Term::sql));
    }

    private String expression(Domain domain, int depth) {
        if (depth <= 0) {
            return leaf(domain, depth);
        }
        List<String> own = TEMPLATES.getOrDefault(domain == PICKED ? MIXED : domain, OF_ANY_DOMAIN);
        return dice.percent(25)
                ? fill(dice.pick(OF_ANY_DOMAIN), domain, depth - 1)
                : fill(dice.pick(own), domain == BOOLEAN ? likelyDomain() : domain, depth - 1);
    }

    private String leaf(Domain domain, int depth) {
        Optional<String> column = column(domain);
        if (aggregated.isPresent() && (column.isEmpty() || dice.percent(75))) {
            return aggregate(domain);
        }
        if (column.isPresent() && dice.percent(95)) {
            return column.get();
        }
        if (depth == 0 && TEMPLATES.containsKey(domain) && dice.percent(domain == BOOLEAN ? 95 : 50)) {
            return fill(dice.pick(TEMPLATES.get(domain)), likelyDomain(), -1);
        }
        String literal = domain.literal(dice);
        return dice.percent(10) ? domain.nullLiteral() : literal + (domain == TEXT ? "::TEXT" : "");
    }

    private String fill(String template, Domain any, int depth) {
        var shared = new EnumMap<Domain, String>(Domain.class);
        return HOLE.matcher(template).replaceAll(hole -> {
            Domain domain = hole.group(2).equals("*") ? any : Domain.valueOf(hole.group(2));
            return switch (hole.group(1)) {
                case "#" -> domain.literal(dice);
                case "@" -> shared.computeIfAbsent(domain, _ -> expression(domain, depth));
                default -> expression(domain, depth);
            };
        });
    }

    private static List<String> templates(String text) {
        return List.of(text.split("; |\n"));
    }
}
