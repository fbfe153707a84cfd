/**
 * What a node serves over HTTP: the console's pages and their API, Prometheus metrics, and health. {@link
 * dev.shunt.console.Console} routes. The pages are among the resources, in the folder {@code web}.
 *
 * <p>Nothing here runs unless a request comes. All that it knows of the cluster it learns through the same commands as
 * the command line, under the role of whoever asks.
 */
package dev.shunt.console;
