/** The body of a batch: a leader records each change of the state, and its followers replay it. */
@NullMarked
package kestrel.funds.changes;

import org.jspecify.annotations.NullMarked;
