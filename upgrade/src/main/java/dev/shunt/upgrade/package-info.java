/**
 * Converts the folders of 0.2 and 0.3. Their nodes found a new cluster beside the old files, and
 * import the old one's data into it. Start at {@link dev.shunt.upgrade.Conversion}.
 */
package dev.shunt.upgrade;
