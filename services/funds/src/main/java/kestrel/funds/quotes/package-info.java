/** Makers' ladders of quotes, and their protection. */
@NullMarked
package kestrel.funds.quotes;

import org.jspecify.annotations.NullMarked;
