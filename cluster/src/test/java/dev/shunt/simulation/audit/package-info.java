/** The promises, checked as things happen. */
package dev.shunt.simulation.audit;
