/** The funds state machine. {@link kestrel.funds.FundsLeader} hands each input to the package for its subject. */
@NullMarked
package kestrel.funds;

import org.jspecify.annotations.NullMarked;
