/** Where a request enters: its session, the answers that a session remembers, and the timers that guard its orders. */
@NullMarked
package kestrel.funds.sessions;

import org.jspecify.annotations.NullMarked;
