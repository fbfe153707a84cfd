/** Follows views' changelogs for their subscribers. */
package dev.shunt.subscription;
