/** Writes views' changes to Kafka. */
package dev.shunt.sinks;
