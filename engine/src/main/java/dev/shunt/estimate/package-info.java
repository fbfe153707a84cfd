/**
 * What a migration will cost, and whether it may start. All of it is a pure function of a plan and of what was observed:
 * the {@link WorkCount} follows samples through the transition and counts steps, the {@link Speed} that past migrations
 * showed turns those into a {@link Forecast}, and the {@link Judge} holds that against a budget.
 */
package dev.shunt.estimate;
