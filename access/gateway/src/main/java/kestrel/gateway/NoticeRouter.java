package kestrel.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.LaneEntry;
import kestrel.protocol.client.LaneEvent;

/** Routes the transfer lane: a transfer or a reversal goes to its account's subscriptions, and a pair's news to all. */
final class NoticeRouter implements Router {
    private final SubscriptionIndex index;
    private final Set<Subscription> all;
    private final SubscriptionIndex.Matches owners = new SubscriptionIndex.Matches();

    NoticeRouter(SubscriptionIndex index, Set<Subscription> all) {
        this.index = index;
        this.all = all;
    }

    @Override
    public List<Subscription> route(Feed feed, Decoder payload) {
        if (feed.users() == 0) {
            feed.concernsEveryone();
            return List.of();
        }
        Backend.ShardStream stream = feed.stream;
        LaneEntry entry = LaneEntry.ofLane(stream.stamp(), payload);
        Map<Subscription, List<LaneEvent>> shares = share(feed, entry.events());
        shares.forEach((subscription, events) -> subscription.sink.onNotices(
                new GatewayMessage.Notices(stream.position(), stream.chain(), stream.stamp(), events),
                entry.venueVersion()));
        return List.copyOf(shares.keySet());
    }

    private Map<Subscription, List<LaneEvent>> share(Feed feed, List<LaneEvent> events) {
        Map<Subscription, List<LaneEvent>> shares = new LinkedHashMap<>();
        for (LaneEvent event : events) {
            Consumer<Subscription> give = member ->
                    shares.computeIfAbsent(member, _ -> new ArrayList<>()).add(event);
            if (event.account() == LaneEvent.EVERYONE) {
                feed.concernsEveryone();
                feed.membersAmong(all).forEach(give);
            } else {
                index.find(event.account(), feed, owners);
                Arrays.stream(owners.found, 0, owners.count).forEach(give);
            }
        }
        return shares;
    }
}
