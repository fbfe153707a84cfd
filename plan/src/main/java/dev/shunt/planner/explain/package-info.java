/** Puts the work of a plan down to its views, and says what class each view's change has, and why. */
package dev.shunt.planner.explain;
