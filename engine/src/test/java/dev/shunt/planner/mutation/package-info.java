/**
 * Forces the planner's conditions, one at a time, and looks for SQL that then gives wrong rows. {@code scripts/premises} runs it.
 * See journal/forcing-conditions.md.
 */
package dev.shunt.planner.mutation;
