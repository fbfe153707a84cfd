/** The {@code shunt} command. {@link dev.shunt.cli.Main} lists the subcommands, which lie in packages by topic. */
package dev.shunt.cli;
