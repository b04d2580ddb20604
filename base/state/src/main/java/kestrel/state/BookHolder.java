package kestrel.state;

import java.util.Map;

/**
 * A process that has shards. Each keeps the memory of its largest book, so together they can fill it with few orders open.
 *
 * @param heapBytes what its shards may use
 * @param places by shard
 */
public record BookHolder(long heapBytes, Map<Integer, BookUse> places) {}
