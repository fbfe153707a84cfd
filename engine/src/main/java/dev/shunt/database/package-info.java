/** The cluster as one client connection sees it, with nothing of how it is spread out. */
package dev.shunt.database;
