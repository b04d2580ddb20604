/** Deposits and withdrawals, in batches that are applied exactly once. */
@NullMarked
package kestrel.funds.transfers;

import org.jspecify.annotations.NullMarked;
