package kestrel.web;

import kestrel.client.Markets;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReversedFill;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.RecordIds;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.payout.PayoutWitness;

/** Writes a page of the post-trade feed: trades, transfers and reversals. A key sees only its own accounts' side of each. */
final class PostTrade implements Calls.Body {
    final SignedCursor next;

    private final Key key;
    private final Page page;
    private final String cursor;
    private final PayoutWitness witness;

    PostTrade(Key key, Page page, SignedCursor next, String secret, PayoutWitness witness) {
        this.witness = witness;
        this.key = key;
        this.page = page;
        this.next = next;
        cursor = next.text(secret);
    }

    static Search search(Key key, SignedCursor from) {
        return from.resume(Search.postTrade(Accounts.range(key.firstAccount(), key.lastAccount()))
                .forKey(key.id()));
    }

    boolean isEmpty() {
        return page.entries().isEmpty();
    }

    boolean isLast() {
        return page.next() == Page.END;
    }

    /** False while the gateway has not heard of a pair or an asset that the ledger has already. */
    boolean fits(Listing listing) {
        boolean[] fits = {true};
        page.forEachRecord((_, kind, record) -> {
            ReverseTrade reversal = record.reversal();
            int pair = reversal != null ? reversal.pair() : kind == LedgerRecord.TRADE ? record.trade.pair : -1;
            fits[0] &= pair < listing.pairs().size()
                    && (kind != LedgerRecord.TRANSFER
                            || record.transfer.asset < listing.assets().size());
        });
        return fits[0];
    }

    @Override
    public void accept(Markets markets, Json out) {
        if (!fits(markets.listing())) {
            throw new HttpError(503, "not_ready", "the gateway has not had the latest listing; send the same again");
        }
        out.name("records").array();
        page.forEachRecord((stamp, kind, record) -> {
            long timeMicros = record.timeMicros(stamp);
            ReverseTrade reversal = record.reversal();
            if (kind == LedgerRecord.TRADE) {
                String id = RecordIds.ofTrade(markets.listing(), timeMicros, record.trade.pair, record.trade.tradeSeq);
                writeTrade("trade", id, timeMicros, ReverseTrade.of(stamp, record.trade), markets, out)
                        .endObject();
            } else if (kind == LedgerRecord.TRANSFER) {
                Notices.write(Notice.Transferred.of(timeMicros, record.transfer), markets, out)
                        .number("history", markets.listing().historyAt(timeMicros));
                if (!record.transfer.keyId.isEmpty()) {
                    out.text("key", record.transfer.keyId);
                }
                if (record.transfer.id != null) {
                    out.text("id", record.transfer.id.toString());
                }
                if (record.transfer.rebooked) {
                    out.flag("rebooked", true);
                }
                if (record.transfer.isOnlyBooked()) {
                    out.flag("booked_only", true);
                }
                out.endObject();
            } else if (reversal != null
                    && (sees(reversal.base().payer()) || sees(reversal.base().receiver()))) {
                String id = RecordIds.ofReversal(markets.listing(), timeMicros, reversal);
                writeTrade("reversal", id, timeMicros, reversal, markets, out);
                if (reversal.match() != null) {
                    out.number("trade_time_us", reversal.match().timeMicros());
                }
                out.endObject();
            }
        });
        out.endArray().text("cursor", cursor).flag("more", !isLast());
        Epochs.write(witness.epoch(), witness.drill(), out);
    }

    /** A reversal from before release 0.3.0 has only the trade's pair and number. */
    private Json writeTrade(String type, String id, long timeMicros, ReverseTrade trade, Markets markets, Json out) {
        ReverseTrade.Match match = trade.match();
        out.object().text("type", type).number("time_us", timeMicros);
        out.number("history", markets.listing().historyAt(match == null ? timeMicros : match.timeMicros()));
        out.text("pair", markets.pair(trade.pair()).name()).number("trade_seq", trade.tradeSeq());
        out.text("id", id);
        if (match != null) {
            Reports.writeTerms(trade.pair(), match.price(), match.quantity(), markets, out);
            out.word("taker_side", match.takerSide());
            Reports.markUncross(match.inUncross(), out);
            writeSide(
                    "maker",
                    ReversedFill.of(timeMicros, trade, match.takerSide().opposite()),
                    markets,
                    out);
            writeSide("taker", ReversedFill.of(timeMicros, trade, match.takerSide()), markets, out);
        }
        return out;
    }

    private void writeSide(String name, ReversedFill side, Markets markets, Json out) {
        if (sees(side.account())) {
            Fill fill = side.fill();
            int asset = markets.pair(fill.pair()).receivedAsset(fill.side());
            out.name(name).object().number("account", side.account()).number("client_order_id", fill.clientOrderId());
            out.amount("fee", fill.fee(), markets.unitSize(asset))
                    .text("fee_asset", markets.asset(asset).name());
            Reports.writeRebate(fill.pair(), fill.side(), fill.rebate(), markets, out)
                    .endObject();
        }
    }

    private boolean sees(long account) {
        return key.allows(Key.Access.READ, account);
    }
}
