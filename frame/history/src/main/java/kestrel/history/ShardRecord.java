package kestrel.history;

import kestrel.log.Archive;

/**
 * Where one shard's past orders are looked up: its archived log, and the index of which segments concern which accounts
 * and orders.
 */
record ShardRecord(Archive archive, OrderIndex index) {}
