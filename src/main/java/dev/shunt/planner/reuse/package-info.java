/**
 * Finds the cheapest way to get each designed store from the live ones: keep it, give it an accumulator, patch a fork
 * of it, roll it up from finer groups, or build it. Then works out the dataflows during and after the change.
 */
package dev.shunt.planner.reuse;
