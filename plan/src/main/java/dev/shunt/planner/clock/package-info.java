/** Views that use the time: what is computed on read keeps its call, and what is stored joins the clock as it would a table. */
package dev.shunt.planner.clock;
