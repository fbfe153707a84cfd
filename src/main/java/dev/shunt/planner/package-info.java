/** Compiles a graph of views to a dataflow, and plans the way to it from the live one. */
package dev.shunt.planner;
