package kestrel.history;

import kestrel.log.Archive;

/** A shard's part of the record of orders. */
record ShardRecord(Archive archive, OrderIndex index) {}
