/** What is left to do after a partition has been divided. */
@NullMarked
package kestrel.funds.splits;

import org.jspecify.annotations.NullMarked;
