/** A second site: how it follows the first, the lease that keeps the two from both trading, and its promotion. */
@NullMarked
package kestrel.replication.site;

import org.jspecify.annotations.NullMarked;
