/** What the command line and the cluster say to each other, as JSON inside {@code CALL shunt.COMMAND('...')}. */
package dev.shunt.admin;
