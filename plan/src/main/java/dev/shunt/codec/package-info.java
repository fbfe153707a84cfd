/** Turns records into bytes and back, for the disk and the network. */
package dev.shunt.codec;
