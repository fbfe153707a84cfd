/** All that a replicated log may do to its users, without the consensus protocol. */
package dev.shunt.simulation.log;
