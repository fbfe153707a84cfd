/** The text and CSV formats of COPY, in both directions. */
package dev.shunt.session.copy;
