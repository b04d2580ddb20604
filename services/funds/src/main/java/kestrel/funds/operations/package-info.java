/** Operators' actions, and the work that they leave: freezes, reversals, pauses and the opening of a new history. */
@NullMarked
package kestrel.funds.operations;

import org.jspecify.annotations.NullMarked;
