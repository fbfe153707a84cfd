package dev.shunt.sql.bind;

import java.util.Map;
import java.util.Set;

/** PostgreSQL's functions that are not plain scalar ones, so that each is handled or refused for what it is. */
final class FunctionNames {
    static final Set<String> RANKS = words("row_number rank dense_rank");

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
            current_role session_user user current_catalog current_database current_schema current_setting version
            pg_backend_pid pg_sleep txid_current
            """);

    static final Set<String> UNSUPPORTED_AGGREGATES = words("""
            string_agg array_agg json_agg jsonb_agg json_object_agg jsonb_object_agg xmlagg bit_and bit_or bit_xor
            stddev stddev_pop stddev_samp variance var_pop var_samp corr covar_pop covar_samp regr_slope regr_intercept
            mode percentile_cont percentile_disc grouping
            """);

    static final Set<String> UNSUPPORTED_WINDOWS =
            words("lag lead first_value last_value nth_value ntile percent_rank cume_dist");

    private FunctionNames() {}

    private static Set<String> words(String list) {
        return Set.of(list.strip().split("\\s+"));
    }
}
