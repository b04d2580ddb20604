/** Takes back what the shards and the ledger made of accepted requests, and tells when all of it has come. */
@NullMarked
package kestrel.funds.results;

import org.jspecify.annotations.NullMarked;
