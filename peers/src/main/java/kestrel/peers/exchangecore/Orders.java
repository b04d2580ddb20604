package kestrel.peers.exchangecore;

import exchange.core2.core.ExchangeApi;
import exchange.core2.core.common.OrderAction;
import exchange.core2.core.common.OrderType;
import kestrel.protocol.Listing;
import kestrel.protocol.Request;
import kestrel.protocol.Side;

/**
 * Turns each of Kestrel's requests into one command. Where exchange-core has no equal it gets the cheaper neighbour: a
 * replace only moves the price, a post-only order is a plain one, and a market order is an IOC at a far price.
 */
final class Orders {
    /** A bid can be moved only up to the price that it reserved. */
    private static final int RESERVE_FACTOR = 2;

    private final ExchangeApi api;
    private final Listing listing;

    Orders(ExchangeApi api, Listing listing) {
        this.api = api;
        this.listing = listing;
    }

    /** Blocks while the ring is full. The result carries {@code stamp} as its timestamp. */
    void submit(Request request, long stamp) {
        switch (request.action) {
            case NEW -> place(request, stamp);
            case CANCEL -> api.cancelOrder(0, 0, stamp, request.target, request.pair, request.account);
            case REPLACE -> api.moveOrder(0, 0, stamp, request.price, request.target, request.pair, request.account);
        }
    }

    private void place(Request request, long stamp) {
        OrderType type = switch (request.tif) {
            case GTC, POST_ONLY -> OrderType.GTC;
            case IOC -> OrderType.IOC;
            case FOK -> OrderType.FOK_BUDGET;
        };
        long price = type == OrderType.FOK_BUDGET ? request.price * request.quantity : limit(request);
        long reserved = type == OrderType.GTC ? price * RESERVE_FACTOR : price;
        OrderAction action = request.side == Side.BUY ? OrderAction.BID : OrderAction.ASK;
        api.placeNewOrder(
                0,
                0,
                stamp,
                request.clientOrderId,
                0,
                price,
                reserved,
                request.quantity,
                action,
                type,
                request.pair,
                request.account);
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
