package kestrel.protocol.market;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.PairState;
import kestrel.protocol.Side;
import kestrel.protocol.client.LaneEvent;
import kestrel.protocol.client.Notice;
import org.jspecify.annotations.Nullable;

/** An {@link Item} as one binary message of the market WebSocket. */
public final class ItemCodec {
    /** The WebSocket subprotocol that asks for this format, with its version. */
    public static final String SUBPROTOCOL = "kestrel.market.2";

    private static final int DEPTH = 0;
    private static final int UPDATE = 1;
    private static final int REVERSAL = 2;
    private static final int PAIR_NEWS = 3;
    private static final int AUCTION_NEWS = 4;
    private static final int ORDER_NEWS = 5;

    private ItemCodec() {}

    public static Encoder write(Item item, Encoder out) {
        switch (item) {
            case Depth depth -> {
                out.u8(DEPTH).varint(depth.pair()).varint(depth.seq()).varint(depth.timeMicros());
                out.list(depth.bids(), ItemCodec::writeLevel).list(depth.asks(), ItemCodec::writeLevel);
                depth.auction().write(out.varint(depth.history()).code(depth.state()));
            }
            case Update update -> {
                out.u8(UPDATE).varint(update.pair()).varint(update.previousSeq());
                out.varint(update.seq()).varint(update.timeMicros());
                out.list(update.bids(), ItemCodec::writeLevel).list(update.asks(), ItemCodec::writeLevel);
                out.list(update.trades(), ItemCodec::writePrint);
                writeBest(update.bestBid(), out);
                writeBest(update.bestAsk(), out);
                out.flag(update.bestChanged());
            }
            case Reversal(int pair, long seq, long timeMicros, Print trade) ->
                writePrint(trade, out.u8(REVERSAL).varint(pair).varint(seq).varint(timeMicros));
            case OrderNews news -> {
                out.u8(ORDER_NEWS).varint(news.pair()).varint(news.seq()).varint(news.timeMicros());
                out.list(news.orders(), PublicOrder::write).flag(news.completesBook());
            }
            case PairNews news -> news.notice().write(out.u8(PAIR_NEWS).varint(news.seq()));
            case AuctionNews(int pair, long seq, long timeMicros, PairState state, Auction auction) ->
                auction.write(out.u8(AUCTION_NEWS)
                        .varint(pair)
                        .varint(seq)
                        .varint(timeMicros)
                        .code(state));
        }
        return out;
    }

    public static Item read(Decoder in) {
        int type = in.u8();
        return switch (type) {
            case DEPTH ->
                new Depth(
                        in.count(),
                        in.varint(),
                        in.varint(),
                        in.list(ItemCodec::readLevel),
                        in.list(ItemCodec::readLevel),
                        in.varint(),
                        in.code(PairState.values()),
                        Auction.read(in));
            case UPDATE ->
                new Update(
                        in.count(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.list(ItemCodec::readLevel),
                        in.list(ItemCodec::readLevel),
                        in.list(ItemCodec::readPrint),
                        readBest(in),
                        readBest(in),
                        in.flag());
            case REVERSAL -> new Reversal(in.count(), in.varint(), in.varint(), readPrint(in));
            case AUCTION_NEWS ->
                new AuctionNews(
                        in.count(), in.varint(), in.varint(), in.openCode(PairState.values()), Auction.read(in));
            case ORDER_NEWS ->
                new OrderNews(in.count(), in.varint(), in.varint(), in.list(PublicOrder::read), in.flag());
            case PAIR_NEWS -> new PairNews(in.varint(), readChange(in));
            default -> throw new MalformedException("unknown market data " + type);
        };
    }

    private static void writeLevel(Level level, Encoder out) {
        out.varint(level.price()).varint(level.quantity()).varint(level.orders());
    }

    private static Level readLevel(Decoder in) {
        return new Level(in.varint(), in.varint(), in.count());
    }

    private static void writeBest(@Nullable Level best, Encoder out) {
        out.flag(best != null);
        if (best != null) {
            writeLevel(best, out);
        }
    }

    private static @Nullable Level readBest(Decoder in) {
        return in.flag() ? readLevel(in) : null;
    }

    private static void writePrint(Print trade, Encoder out) {
        out.varint(trade.tradeSeq())
                .varint(trade.timeMicros())
                .varint(trade.price())
                .varint(trade.quantity());
        out.code(trade.takerSide()).flag(trade.reversed());
    }

    private static Print readPrint(Decoder in) {
        return new Print(in.varint(), in.varint(), in.varint(), in.varint(), in.code(Side.values()), in.flag());
    }

    private static Notice.PairChanged readChange(Decoder in) {
        if (LaneEvent.read(in) instanceof Notice.PairChanged change) {
            return change;
        }
        throw new MalformedException("market data holds a notice that is not of a pair");
    }
}
