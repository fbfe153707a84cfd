package dev.shunt.ledger;

/** What a hold that had been ready is built again for. A row on which it fails does not end it, as that came during the hold. */
public enum HoldRebuild {
    TO_BE_HELD,

    /** It was freed, and a person has promoted it. The cluster swaps it in once it is ready, or else frees it again. */
    TO_BE_PROMOTED
}
