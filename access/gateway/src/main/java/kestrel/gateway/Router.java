package kestrel.gateway;

import java.util.List;
import kestrel.protocol.Decoder;

/**
 * Delivers the records of one log entry to those subscriptions of a {@link Feed} that they concern. Shards' logs and
 * the transfer lane each have their own.
 */
interface Router {
    /** Returns the subscriptions that got something, in a list that the next call may reuse. */
    List<Subscription> route(Feed feed, Decoder entry);
}
