/** PostgreSQL's type numbers, and values in its text and binary formats. */
package dev.shunt.pgwire.format;
