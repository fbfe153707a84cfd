/** Holds a connector of Debezium's to the settings without which its records do not tell what its database holds. */
package dev.shunt.sources.connector;
