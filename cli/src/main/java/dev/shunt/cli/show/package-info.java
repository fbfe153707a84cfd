/** The cluster's replies in words: for a terminal, for a log, or for a pull request. */
package dev.shunt.cli.show;
