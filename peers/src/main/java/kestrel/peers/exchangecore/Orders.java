package kestrel.peers.exchangecore;

import com.lmax.disruptor.RingBuffer;
import exchange.core2.core.ExchangeApi;
import exchange.core2.core.common.OrderAction;
import exchange.core2.core.common.OrderType;
import exchange.core2.core.common.cmd.CommandResultCode;
import exchange.core2.core.common.cmd.OrderCommand;
import exchange.core2.core.common.cmd.OrderCommandType;
import exchange.core2.core.utils.ReflectionUtils;
import java.util.Arrays;
import kestrel.peers.Schedule;
import kestrel.protocol.Listing;
import kestrel.protocol.Request;
import kestrel.protocol.Side;

/**
 * Turns each of Kestrel's requests into one command. Where exchange-core has no equal it gets the cheaper neighbour: a
 * replace only moves the price, a post-only order is a plain one, and a market order is an IOC at a far price.
 *
 * <p>Commands go into its ring by the batch. Its API publishes them one by one, which makes the caller the bottleneck.
 */
final class Orders {
    private static final int BATCH = 256;
    /** A bid can be moved only up to the price that it reserved. */
    private static final int RESERVE_FACTOR = 2;

    private final RingBuffer<OrderCommand> ring;
    private final Listing listing;
    private final Request[] requests = new Request[BATCH];
    private final long[] dueNanos = new long[BATCH];

    Orders(ExchangeApi api, Listing listing) {
        ring = ReflectionUtils.extractField(ExchangeApi.class, api, "ringBuffer");
        this.listing = listing;
        Arrays.setAll(requests, _ -> new Request());
    }

    /** Sends a batch of what is due, and returns its size. Each command's timestamp is when it was due. */
    int submitDue(Schedule schedule, long nowNanos) {
        int count = 0;
        for (; count < BATCH && schedule.isDue(nowNanos); count++) {
            dueNanos[count] = schedule.dueNanos();
            requests[count].copyFrom(schedule.take());
        }
        if (count > 0) {
            long last = ring.next(count);
            long first = last - count + 1;
            for (int i = 0; i < count; i++) {
                translate(requests[i], dueNanos[i], ring.get(first + i));
            }
            ring.publish(first, last);
        }
        return count;
    }

    private void translate(Request request, long stamp, OrderCommand command) {
        command.command = switch (request.action) {
            case NEW -> OrderCommandType.PLACE_ORDER;
            case CANCEL -> OrderCommandType.CANCEL_ORDER;
            case REPLACE -> OrderCommandType.MOVE_ORDER;
            case MASS_CANCEL, REMOVE, QUOTE, PROTECT ->
                throw new IllegalArgumentException("no workload sends " + request.action);
        };
        command.resultCode = CommandResultCode.NEW;
        command.timestamp = stamp;
        command.uid = request.account;
        command.symbol = request.pair;
        command.orderId = request.order();
        command.price = request.price;
        if (command.command == OrderCommandType.PLACE_ORDER) {
            translateTerms(request, command);
        }
    }

    private void translateTerms(Request request, OrderCommand command) {
        OrderType type = switch (request.tif) {
            case GTC, POST_ONLY -> OrderType.GTC;
            case IOC -> OrderType.IOC;
            case FOK -> OrderType.FOK_BUDGET;
        };
        command.orderType = type;
        command.action = request.side == Side.BUY ? OrderAction.BID : OrderAction.ASK;
        command.size = request.quantity;
        command.price = type == OrderType.FOK_BUDGET ? request.price * request.quantity : limit(request);
        command.reserveBidPrice = type == OrderType.GTC ? command.price * RESERVE_FACTOR : command.price;
    }

    private long limit(Request request) {
        if (!request.market) {
            return request.price;
        }
        return request.side == Side.SELL
                ? 1
                : request.maxSpend / listing.pairs().get(request.pair).cost(1, request.quantity);
    }
}
