package dev.shunt.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.shunt.security.Role;
import java.util.List;
import java.util.Optional;

/** For a cluster that cannot elect a coordinator. The node that is asked answers these itself. */
public interface RecoveryApi {
    Procedure<Procedure.Empty, Diagnosis> DIAGNOSE =
            new Procedure<>("diagnose", Role.READ, Procedure.Empty.class, Diagnosis.class);

    /** Lets the survivors serve without hearing from the missing nodes. It is refused unless they are the ones named. */
    Procedure<Vouch, VouchReply> VOUCH = new Procedure<>("vouch", Role.ADMIN, Vouch.class, VouchReply.class);

    /** Holds no outage if the nodes have a coordinator, or are about to. */
    record Diagnosis(Optional<Outage> outage) {}

    /**
     * What {@code shunt status} prints in place of a {@link StatusApi.Status}.
     *
     * @param awaiting what must happen, in words
     * @param survivors the voters that answer
     * @param riskOfVouching what could be lost, in words; absent if vouching would not help
     */
    record Outage(String awaiting, List<Integer> survivors, List<Integer> missing, Optional<String> riskOfVouching) {
        @JsonProperty(access = JsonProperty.Access.READ_ONLY)
        public Optional<Integer> coordinator() {
            return Optional.empty();
        }

        @JsonProperty(access = JsonProperty.Access.READ_ONLY)
        public boolean healthy() {
            return false;
        }
    }

    record Vouch(List<Integer> survivors) {}

    record VouchReply(Optional<Problem> problem) {}
}
