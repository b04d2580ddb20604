/** The capacity of a partition, and each key's share of its tables, its rate and its shards' time. */
@NullMarked
package kestrel.funds.shares;

import org.jspecify.annotations.NullMarked;
