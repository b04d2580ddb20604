/** How a funds member watches the processes, and what it does about a degraded, full or lost one. */
@NullMarked
package kestrel.replication.watch;

import org.jspecify.annotations.NullMarked;
