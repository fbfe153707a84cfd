/** The one replicated log, on Apache Ratis. It orders opaque entries and knows nothing of what they mean. */
package dev.shunt.log;
