package dev.shunt.upgrade;

import java.io.IOException;

/** Trying again cannot help until a person has done something. The message completes "it cannot be converted, as". */
final class Unconvertible extends IOException {
    private static final long serialVersionUID = 1;

    Unconvertible(String why) {
        super(why);
    }
}
