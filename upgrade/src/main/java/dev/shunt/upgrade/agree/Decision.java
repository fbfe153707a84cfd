package dev.shunt.upgrade.agree;

/** What a node with an old folder is to do next. */
public sealed interface Decision {
    /** The text completes "waiting for". */
    record Wait(String what) implements Decision {}

    /** The text completes "it cannot be converted, as". */
    record Refuse(String why) implements Decision {}

    /** This node has the newest log. If that can be converted, it joins the attempt, and the others will. */
    record Propose(Attempt attempt) implements Decision {}

    /** Too few voters have joined it yet. */
    record Join(Attempt attempt) implements Decision {}

    /** @param isLate whether the new cluster may have served already, so that no node may begin a log in it */
    record Start(Attempt attempt, boolean isLate) implements Decision {}
}
