/** The {@code shunt} command. */
package dev.shunt.cli;
