/**
 * Chooses the stores that would keep a graph in normal form fresh, with their keys and the order of joins. A store gets
 * a column only when something reads it. Nothing here knows what is live, but for the key order of existing groups.
 */
package dev.shunt.planner.layout;
