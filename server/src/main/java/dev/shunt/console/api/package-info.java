/** What the pages call. Most of it is the command line's protocol, passed on as it is; the rest draws graphs and reverts. */
package dev.shunt.console.api;
