/** Answers the calls that read balances, orders and pauses. */
@NullMarked
package kestrel.funds.reads;

import org.jspecify.annotations.NullMarked;
