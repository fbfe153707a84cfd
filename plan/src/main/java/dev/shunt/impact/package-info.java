/**
 * What a graph and a change to it mean, for people: column lineage, SQL diffs, and how an edit reaches the views below.
 * Nothing here decides what a migration does, and nothing here runs for {@code apply}.
 */
package dev.shunt.impact;
