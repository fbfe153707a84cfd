/** How the nodes of an old cluster agree on the log that they convert. Nothing here touches a disk or the network. */
package dev.shunt.upgrade.agree;
