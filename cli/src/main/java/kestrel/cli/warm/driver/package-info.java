/** The traffic of a warm-up, which comes from {@code bench}. It runs in a JVM of its own or in a tool, never in a process of the venue. */
@NullMarked
package kestrel.cli.warm.driver;

import org.jspecify.annotations.NullMarked;
