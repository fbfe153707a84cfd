/** How a change to the graph is described to people: its class, impact, estimate, budget and progress. */
package dev.shunt.change;
