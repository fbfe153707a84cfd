/**
 * Converts the folders of {@code 40f579d} and {@code 3e0d3305}. Their nodes found a new cluster beside the old files, and
 * import the old one's data into it. Start at {@link dev.shunt.upgrade.Conversion}.
 */
package dev.shunt.upgrade;
