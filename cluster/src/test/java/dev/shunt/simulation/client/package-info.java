/** Writers, readers and the person who runs migrations. */
package dev.shunt.simulation.client;
