/** A three-member Aeron Cluster that syncs each message and echoes it. */
@NullMarked
package kestrel.peers.aeron;

import org.jspecify.annotations.NullMarked;
