/** Commands that run a cluster: its nodes, credentials, backups and sources. */
package dev.shunt.cli.operate;
