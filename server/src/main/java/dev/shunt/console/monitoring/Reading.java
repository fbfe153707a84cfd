package dev.shunt.console.monitoring;

import dev.shunt.admin.StatusApi;
import dev.shunt.admin.Vitals;
import dev.shunt.database.Database;
import dev.shunt.value.SqlException;
import dev.shunt.value.SqlState;
import java.util.Optional;

final class Reading {
    private Reading() {}

    /** Empty if no coordinator answers, which to those who monitor is a finding and not an error. */
    static Optional<Vitals> of(Database cluster) {
        try {
            Vitals vitals = StatusApi.VITALS.call(cluster, Vitals.Request.WITHOUT_SAMPLES);
            return Optional.of(vitals);
        } catch (SqlException e) {
            if (e.state() != SqlState.CLUSTER_UNAVAILABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
