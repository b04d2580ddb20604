/** The payout log that a venue's witness holds, and what funds asks of it. */
@NullMarked
package kestrel.protocol.payout;

import org.jspecify.annotations.NullMarked;
