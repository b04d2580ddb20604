package kestrel.protocol.market;

import java.util.List;

/**
 * For a feed that has asked for orders: those that the {@link Update} before it has changed, in the order of the changes, or some of
 * those that were resting at the last {@link Depth}.
 *
 * @param completesBook whether the feed has now had every resting order
 */
public record OrderNews(int pair, long seq, long timeMicros, List<PublicOrder> orders, boolean completesBook)
        implements Item {}
