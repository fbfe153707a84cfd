/** What coordinator, workers and gateways say to each other. */
package dev.shunt.protocol;
