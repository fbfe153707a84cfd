package dev.shunt.sql.bind;

import dev.shunt.expression.Typing;
import java.util.Map;
import java.util.Set;

/** PostgreSQL's functions that are not plain scalar ones, so that each is handled or refused for what it is. */
public final class FunctionNames {

    /** With the type that each gives. */
    static final Map<String, String> CLOCKS = Map.of(
            "now",
            "timestamptz",
            "current_timestamp",
            "timestamptz",
            "transaction_timestamp",
            "timestamptz",
            "statement_timestamp",
            "timestamptz",
            "clock_timestamp",
            "timestamptz",
            "localtimestamp",
            "timestamp",
            "current_date",
            "date",
            "localtime",
            "time");

    /** These depend on chance, the connection or the server. */
    static final Set<String> VARYING = words("""
            random setseed gen_random_uuid nextval currval lastval setval timeofday current_time current_user
            current_role session_user user current_catalog current_database current_schema current_schemas current_setting version
            pg_backend_pid pg_sleep txid_current regclass
            """);

    static final Set<String> UNSUPPORTED_AGGREGATES = words("""
            xmlagg bit_and bit_or bit_xor range_agg regr_avgx regr_avgy regr_count
            regr_r2 regr_sxx regr_sxy regr_syy
            """);

    private FunctionNames() {}

    /** Whether Shunt has a function of this name, for some arguments. */
    public static boolean isSupported(String name) {
        return Typing.hasFunction(name)
                || AggregateFunction.named(name).isPresent()
                || WindowFunction.named(name).isPresent()
                || SetFunction.named(name).isPresent()
                || RecordFunction.named(name).isPresent()
                || CLOCKS.containsKey(name)
                || name.equals("row_to_json")
                || name.equals("grouping");
    }

    private static Set<String> words(String list) {
        return Set.of(list.strip().split("\\s+"));
    }
}
