/** Works out what a folder's owner has edited, so that applying it leaves other people's changes alone. */
package dev.shunt.cli.track;
