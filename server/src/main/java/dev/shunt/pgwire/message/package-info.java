/** The framing of messages in both directions. */
package dev.shunt.pgwire.message;
