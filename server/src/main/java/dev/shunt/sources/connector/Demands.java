package dev.shunt.sources.connector;

import dev.shunt.admin.SourceSpec;
import dev.shunt.algebra.TableDefinition;
import dev.shunt.algebra.TableDefinition.ColumnDefinition;
import dev.shunt.sources.postgres.HeartbeatQuery;
import dev.shunt.value.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;

/** The settings that a connector needs, as of Debezium 3.7. docs/sources.md says what is lost without each. */
final class Demands {
    private record Demand(String setting, boolean isMetByDefault, String advised, Predicate<String> allowed) {
        boolean isMetBy(ConnectorSettings settings) {
            return settings.get(setting).map(allowed::test).orElse(isMetByDefault);
        }
    }

    /** The feature level at which these demands were last raised. A source's record names the one that its connector has passed. */
    static final int LEVEL = 5;

    /** A source that has passed only the demands of this level keeps its position while it meets the rest. */
    static final int EARLIER_LEVEL = 4;

    private static final List<Demand> OF_ALL = List.of(
            set("provide.transaction.metadata", "true"),
            set("skipped.operations", "none"),
            keep("decimal.handling.mode", "string", "precise"),
            keep("time.precision.mode", "adaptive_time_microseconds", "adaptive"),
            new Demand(
                    "notification.enabled.channels",
                    false,
                    "sink",
                    list -> names(list).anyMatch("sink"::equals)),
            new Demand("notification.sink.topic.name", false, "debezium-notifications", _ -> true),
            keep("extended.headers.enabled", "true"),
            // Only one thread's counts of rows have been tested.
            keep("snapshot.max.threads", "1"),
            keep("snapshot.query.mode", "select_all"),
            keep("include.unknown.datatypes", "false"),
            keep("errors.tolerance", "none"),
            keep("event.processing.failure.handling.mode", "fail"),
            keep("producer.override.acks", "all", "-1"),
            keep("unavailable.value.placeholder", "__debezium_unavailable_value"),
            keep("topic.delimiter", "."),
            keep("topic.transaction", "transaction"));

    /** The worker's own converter cannot be seen, and a converter's settings count only if the connector names one. */
    private static final List<Demand> OF_JSON = List.of(
            set("value.converter", "org.apache.kafka.connect.json.JsonConverter", "JsonConverter"),
            set("value.converter.replace.null.with.default", "false"));

    private static final List<Demand> OF_CONFLUENTS_AVRO = List.of(
            set("value.converter", "io.confluent.connect.avro.AvroConverter"),
            set("value.converter.ignore.default.for.nullables", "true"),
            // Without it, nothing says that a number is a time.
            keep("value.converter.connect.meta.data", "true"),
            // With these a row is written by another schema than its own.
            keep("value.converter.use.latest.version", "false"),
            keep("value.converter.use.schema.id", "-1"));

    private static final List<Demand> OF_APICURIOS_AVRO = List.of(
            set("value.converter.apicurio.registry.as-confluent", "true"),
            set("value.converter.apicurio.registry.headers.enabled", "false"),
            // Its other ids name other schemas in the API that it shares with Confluent's registry.
            set("value.converter.apicurio.registry.use-id", "contentId"),
            keep("value.converter.connect.meta.data", "true"));

    private static final Demand SCHEMAS = keep("value.converter.schemas.enable", "true");

    private static final List<Demand> OF_POSTGRES = List.of(
            set("plugin.name", "pgoutput"),
            set("interval.handling.mode", "string"),
            set("publish.via.partition.root", "true"),
            // Nothing lands before a heartbeat has read the catalog.
            new Demand("heartbeat.interval.ms", false, "1000", millis -> millis.matches("0*[1-9]\\d*")),
            // The heartbeat's messages are read as Base64.
            keep("binary.handling.mode", "bytes", "base64"),
            // Or a partition could be written and dropped before the snapshot has reached its table.
            set("snapshot.locking.mode", "shared"),
            // With the others it goes on from a slot that has lost changes.
            keep("offset.mismatch.strategy", "no_validation", "trust_offset"),
            keep("slot.drop.on.stop", "false"),
            // With "always" it reads on a slot that exists, and so each table at another moment.
            keep("snapshot.mode", "initial", "when_needed"),
            keep("snapshot.isolation.mode", "serializable", "repeatable_read"));

    private static final List<Demand> OF_MYSQL = List.of(
            set("bigint.unsigned.handling.mode", "precise"),
            keep("snapshot.mode", "initial", "always", "when_needed"),
            // Without a lock, its rows are not of its place in the log.
            keep("snapshot.locking.mode", "minimal", "minimal_percona", "extended"),
            keep("include.schema.changes", "true"),
            keep("schema.history.internal.skip.unparseable.ddl", "false"),
            keep("schema.history.internal.store.only.captured.tables.ddl", "false"),
            keep("schema.history.internal.store.only.captured.databases.ddl", "false"),
            keep("inconsistent.schema.handling.mode", "fail"));

    /** These drop, alter or reroute records, in ways that only their authors know. */
    private static final Pattern FORBIDDEN =
            Pattern.compile("transforms|converters|post\\.processors|message\\.key\\.columns"
                    + "|topic\\.naming\\.strategy|transaction\\.metadata\\.factory"
                    + "|message\\.prefix\\.(in|ex)clude\\.list|.*\\.ddl\\.filter"
                    + "|column\\.(mask\\.with|truncate\\.to)\\.\\d+\\.chars|column\\.mask\\.hash\\..*");

    /** The name of one that hashes a column ends in its secret. */
    private static final Pattern SALT = Pattern.compile("(?<=\\.salt\\.).*");

    private static final Pattern UNESCAPED_COMMA = Pattern.compile("(?<!\\\\),");

    private static final String HEARTBEAT = "heartbeat.action.query";
    private static final String OVERRIDES = "snapshot.select.statement.overrides";
    private static final String SNAPSHOT_LIST = "snapshot.include.collection.list";

    private Demands() {}

    /**
     * What must be done to a connector that is to feed this source. It repeats none of its values.
     *
     * @param level that of the demands
     */
    static List<String> unmetBy(
            ConnectorSettings settings, SourceSpec source, List<TableDefinition> tables, int level) {
        String kind = settings.get("connector.class").orElse("").replaceAll(".*\\.|Connector$", "");
        boolean isPostgres = kind.equals("Postgres");
        if (!isPostgres && !kind.equals("MySql") && !kind.equals("MariaDb")) {
            return List.of(
                    "make connector.class Debezium's for PostgreSQL, MySQL or MariaDB, as no other can be checked");
        }
        List<String> toSet = Stream.of(
                        OF_ALL,
                        ofConverter(settings, source.kafka().orElseThrow()),
                        isPostgres ? OF_POSTGRES : OF_MYSQL,
                        isPostgres ? ofDecimals(source, tables) : ofYears(source, tables, level),
                        ofSchemas(source.kafka().orElseThrow()))
                .flatMap(List::stream)
                .filter(demand -> !demand.isMetBy(settings))
                .map(demand -> demand.setting + "=" + demand.advised)
                .distinct()
                .toList();
        List<String> toRemove = settings.names().stream()
                .filter(name ->
                        FORBIDDEN.matcher(name).matches() && settings.get(name).isPresent())
                .map(name -> SALT.matcher(name).replaceFirst("..."))
                .toList();
        var unmet = new ArrayList<String>();
        if (!toSet.isEmpty()) {
            unmet.add("set " + String.join(", ", toSet));
        }
        if (!toRemove.isEmpty()) {
            unmet.add("remove " + String.join(", ", toRemove));
        }
        source.tables().values().stream()
                .sorted()
                .flatMap(topic -> whyNotFilled(topic, settings, isPostgres ? "schema" : "database").stream())
                .forEach(unmet::add);
        String query = HeartbeatQuery.of(settings.publication());
        String given =
                settings.get(HEARTBEAT).orElse("").replaceAll("\\s+", " ").replaceFirst(" ?;$", "");
        if (isPostgres && !given.equals(query)) {
            // A source's status has room only for the beginning of it.
            unmet.add("as in docs/debezium-heartbeat.sql, set %s to \"%s\"".formatted(HEARTBEAT, query));
        }
        return unmet;
    }

    private static List<Demand> ofConverter(ConnectorSettings settings, SourceSpec.Kafka declared) {
        if (declared.format() != SourceSpec.Format.AVRO) {
            return OF_JSON;
        }
        return settings.get(Converters.SETTING).equals(Optional.of(Converters.APICURIO))
                ? OF_APICURIOS_AVRO
                : OF_CONFLUENTS_AVRO;
    }

    /** A precise NaN is sent as NULL. One who declares such decimals all the same is stopped at the first NULL instead. */
    private static List<Demand> ofDecimals(SourceSpec source, List<TableDefinition> tables) {
        boolean mayBeNull = followedColumns(source, tables)
                .anyMatch(column -> column.type().kind().element() == Type.Kind.NUMERIC && !column.notNull());
        return mayBeNull
                        && !source.kafka()
                                .flatMap(SourceSpec.Kafka::decimals)
                                .equals(Optional.of(SourceSpec.Decimals.PRECISE))
                ? List.of(set("decimal.handling.mode", "string"))
                : List.of();
    }

    /** By default, MySQL's connector moves the years 1 to 99 to between 1970 and 2069. */
    private static List<Demand> ofYears(SourceSpec source, List<TableDefinition> tables, int level) {
        var dated = Set.of(Type.Kind.DATE, Type.Kind.TIMESTAMP, Type.Kind.TIMESTAMPTZ);
        return level > EARLIER_LEVEL
                        && followedColumns(source, tables)
                                .anyMatch(column -> dated.contains(column.type().kind()))
                ? List.of(set("enable.time.adjuster", "false"))
                : List.of();
    }

    private static Stream<ColumnDefinition> followedColumns(SourceSpec source, List<TableDefinition> tables) {
        return tables.stream()
                .flatMap(table -> table.columns().stream()
                        .filter(column -> !source.localColumnsOf(table.name()).contains(column.name())));
    }

    /** A declaration can vouch for the decimals. It cannot for times, whose unit differs from column to column. */
    private static List<Demand> ofSchemas(SourceSpec.Kafka declared) {
        boolean isVouchedFor =
                declared.decimals().isPresent() && declared.timestamps().isEmpty();
        return isVouchedFor || declared.format() == SourceSpec.Format.AVRO ? List.of() : List.of(SCHEMAS);
    }

    /** A topic that the connector does not write would pass for an empty table, or one that never changes. */
    private static Optional<String> whyNotFilled(String topic, ConnectorSettings settings, String namespace) {
        String prefix = settings.get("topic.prefix").orElse("") + ".";
        String table = topic.startsWith(prefix) ? topic.substring(prefix.length()) : "";
        if (!table.contains(".")) {
            return Optional.of("make topic.prefix fit %s, which must be PREFIX.SCHEMA.TABLE".formatted(topic));
        } else if (settings.get(OVERRIDES).stream().flatMap(Demands::names).anyMatch(table::equalsIgnoreCase)) {
            return Optional.of("take %s out of %s".formatted(table, OVERRIDES));
        }
        return listAgainst(table, "table", settings)
                .or(() -> listAgainst(table.substring(0, table.indexOf('.')), namespace, settings))
                .or(() -> settings.get(SNAPSHOT_LIST)
                        .filter(patterns -> !matches(patterns, table))
                        .map(_ -> SNAPSHOT_LIST))
                .map(list -> "let %s through %s".formatted(table, list));
    }

    static Optional<String> listAgainst(String name, String kind, ConnectorSettings settings) {
        String included = kind + ".include.list";
        String excluded = kind + ".exclude.list";
        if (settings.get(included).filter(patterns -> !matches(patterns, name)).isPresent()) {
            return Optional.of(included);
        }
        return settings.get(excluded)
                .filter(patterns -> matches(patterns, name))
                .map(_ -> excluded);
    }

    private static boolean matches(String patterns, String name) {
        try {
            return UNESCAPED_COMMA
                    .splitAsStream(patterns)
                    .map(pattern -> Pattern.compile(pattern.strip().replace("\\,", ","), Pattern.CASE_INSENSITIVE))
                    .anyMatch(pattern -> pattern.matcher(name).matches());
        } catch (PatternSyntaxException _) {
            // The connector does not start with it either.
            return false;
        }
    }

    private static Stream<String> names(String list) {
        return Stream.of(list.split(",")).map(name -> name.replace("\"", "").strip());
    }

    /** {@code allowed} begins with the one to advise. */
    private static Demand set(String setting, String... allowed) {
        return new Demand(setting, false, allowed[0], oneOf(allowed));
    }

    private static Demand keep(String setting, String... allowed) {
        return new Demand(setting, true, allowed[0], oneOf(allowed));
    }

    private static Predicate<String> oneOf(String... allowed) {
        return value -> Stream.of(allowed).anyMatch(value::equalsIgnoreCase);
    }
}
