/** The audit's graph, and an oracle for it that shares no code with Shunt. */
package dev.shunt.audit.model;
