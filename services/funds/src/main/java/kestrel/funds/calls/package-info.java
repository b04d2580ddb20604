/** A leader's work beside the path of an order: reads, transfers, timers, session stores and operators' actions. */
@NullMarked
package kestrel.funds.calls;

import org.jspecify.annotations.NullMarked;
