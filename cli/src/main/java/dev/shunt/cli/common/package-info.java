/** What commands share: how they reach a cluster and how they exit. */
package dev.shunt.cli.common;
