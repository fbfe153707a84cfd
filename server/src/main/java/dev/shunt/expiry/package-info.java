/** Deletes the rows that have outlived their table's retention, and adds them to their totals. */
package dev.shunt.expiry;
