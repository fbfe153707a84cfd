/** What all parts of one coordinator share: its term, its limits and what it knows of the nodes. */
package dev.shunt.coordinator.term;
