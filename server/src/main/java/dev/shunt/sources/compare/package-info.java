/** Looks at the database behind Debezium's connector, for what no record tells. See journal/looking-at-the-origin.md. */
package dev.shunt.sources.compare;
