/** Holds each statement to its user's role and the graph's grants. */
package dev.shunt.session.access;
