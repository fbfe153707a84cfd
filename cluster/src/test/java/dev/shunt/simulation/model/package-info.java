/** The graph that the simulation migrates, and what it should hold, in plain Java. */
package dev.shunt.simulation.model;
