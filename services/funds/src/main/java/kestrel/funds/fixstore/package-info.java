/** Keeps the gateways' FIX sessions, as bytes that funds never reads. */
@NullMarked
package kestrel.funds.fixstore;

import org.jspecify.annotations.NullMarked;
