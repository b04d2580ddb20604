/** Funds' side of the payout log: recording withdrawals, claiming the log, and booking what a restore undid. */
@NullMarked
package kestrel.funds.payouts;

import org.jspecify.annotations.NullMarked;
