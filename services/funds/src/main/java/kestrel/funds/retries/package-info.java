/** Recognises a request that is sent again outside its session, and says what became of the first sending. */
@NullMarked
package kestrel.funds.retries;

import org.jspecify.annotations.NullMarked;
