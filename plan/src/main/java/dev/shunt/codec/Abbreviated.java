package dev.shunt.codec;

/** A record that is stored and sent without what its constructor can work out again. */
public interface Abbreviated {
    /** A record of another class, with the same components. */
    Record abbreviation();
}
