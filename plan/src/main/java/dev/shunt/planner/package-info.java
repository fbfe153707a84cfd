/**
 * Compiles a graph of views to a dataflow, and plans the way to it from the live one. It is a pure function, in stages:
 *
 * <ol>
 *   <li>{@code normalize} brings each view to the normal form of {@code form}, in which names and wording are gone;
 *   <li>{@code layout} designs the stores that the graph needs;
 *   <li>{@code reuse} gets each from the live stores as cheaply as it safely can, in the terms of {@code wiring};
 *   <li>{@code explain} says what that means for each view;
 *   <li>{@code PlanValidator} checks the result, and changes nothing.
 * </ol>
 *
 * <p>Where views may go stale, {@code RebuildPlanning} then takes the upkeep of their old state out of the plan.
 */
package dev.shunt.planner;
