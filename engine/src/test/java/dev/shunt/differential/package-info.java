/** Tests that put the same SQL and the same writes to Shunt and to PostgreSQL, and require the same answers. */
package dev.shunt.differential;
