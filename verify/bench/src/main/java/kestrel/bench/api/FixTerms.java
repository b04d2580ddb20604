package kestrel.bench.api;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import kestrel.client.Markets;
import kestrel.fix.wire.Wire;
import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;

/** How a generated request is put in FIX, but for the fields that name it. */
public final class FixTerms {
    private FixTerms() {}

    public static String typeOf(Request request) {
        return switch (request.action) {
            case NEW -> "D";
            case CANCEL -> "F";
            case REPLACE -> "G";
            default -> throw new IllegalArgumentException("the FIX client does not send " + request.action);
        };
    }

    public static Wire put(Request request, Markets markets, Wire wire) {
        if (request.action == Action.NEW) {
            wire.put(FIX44Tags.Side, request.side == Side.BUY ? '1' : '2')
                    .put(FIX44Tags.TimeInForce, "1341".charAt(request.tif.ordinal()));
        }
        if (request.action != Action.CANCEL) {
            wire.put(FIX44Tags.OrderQty, request.quantity, markets.lotSize(request.pair))
                    .put(FIX44Tags.OrdType, request.market ? '1' : '2');
        }
        if (request.price != 0) {
            wire.put(FIX44Tags.Price, request.price, markets.tickSize(request.pair));
        }
        if (request.maxSpend != 0) {
            wire.put(
                    FIX44Tags.CashOrderQty,
                    request.maxSpend,
                    markets.unitSize(markets.pair(request.pair).quote()));
        }
        return request.tif == TimeInForce.POST_ONLY ? wire.put(FIX44Tags.ExecInst, '6') : wire;
    }
}
