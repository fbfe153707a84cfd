package dev.shunt.admin;

import java.util.stream.Stream;

/** Who has asked for a migration. It is stored as the beginning of the migration's token. */
public enum Initiator {
    // A longer prefix comes before those that begin it.
    /** The cluster, to move the horizons of views of the last days. */
    HORIZONS("set-aside-horizons-"),
    /** The cluster, to plan the views of an earlier release again. */
    REPLANNING("set-aside-outdated-"),
    /** The cluster, to build views again that were set aside. */
    SET_ASIDE("set-aside-"),
    /** Its views go live even if rows make them fail, as they did in the original. Only an admin may send one. */
    RESTORE("restore-"),
    CLIENT("");

    private final String prefix;

    Initiator(String prefix) {
        this.prefix = prefix;
    }

    public static Initiator of(String token) {
        return Stream.of(values())
                .filter(initiator -> token.startsWith(initiator.prefix))
                .findFirst()
                .orElseThrow();
    }

    public String token(String rest) {
        return prefix + rest;
    }

    /** No client may send such a token. */
    public boolean isTheCluster() {
        return switch (this) {
            case HORIZONS, REPLANNING, SET_ASIDE -> true;
            case RESTORE, CLIENT -> false;
        };
    }
}
