/** The files of a payout log, and a funds leader's way to them. */
@NullMarked
package kestrel.replication.payout;

import org.jspecify.annotations.NullMarked;
