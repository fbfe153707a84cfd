/** A network that loses, delays, doubles and reorders messages, behind the real Transport interface. */
package dev.shunt.simulation.network;
