/** Drives a cluster from outside: over its SQL ports, or as processes on this machine. */
package dev.shunt.client;
