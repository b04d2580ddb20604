/** exchange-core with a synced journal, called from inside its own process. */
@NullMarked
package kestrel.peers.exchangecore;

import org.jspecify.annotations.NullMarked;
