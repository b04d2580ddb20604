package kestrel.state;

import java.util.Map;

/**
 * The memory of one matching process, as funds' admission control sees it. Each shard keeps the memory of its largest
 * book, so together they can fill the process with few orders open.
 *
 * @param heapBytes what its shards may use
 * @param places by shard
 */
public record BookHolder(long heapBytes, Map<Integer, BookUse> places) {}
