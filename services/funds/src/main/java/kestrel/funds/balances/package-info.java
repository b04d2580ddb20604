/** What each account holds. */
@NullMarked
package kestrel.funds.balances;

import org.jspecify.annotations.NullMarked;
