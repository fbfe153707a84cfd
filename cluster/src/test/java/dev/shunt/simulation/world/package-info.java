/** Virtual time, chance, and processes whose threads are queues of events. */
package dev.shunt.simulation.world;
