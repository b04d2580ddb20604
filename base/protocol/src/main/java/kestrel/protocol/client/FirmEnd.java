package kestrel.protocol.client;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.OrderState;
import kestrel.protocol.Quotes;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import org.jspecify.annotations.Nullable;

/**
 * An order or a level that a firm's self-trade rule has ended, for a request of another account. It is reported as a removal, which the
 * clients of every release understand. A removal cannot lie amid a request's events, so it is kept until those have been written.
 *
 * @param ladder only for a level
 */
public record FirmEnd(
        long account,
        int pair,
        long pairSeq,
        long order,
        Side side,
        @Nullable OrderState state,
        @Nullable LadderChange ladder) {
    /** Null unless the reader's current record is one. */
    public static @Nullable FirmEnd of(LaneRecord kind, ResultReader result) {
        int pair = result.request.pair;
        if (kind == LaneRecord.LADDER && result.ladder.cause == LadderChange.Cause.FIRM) {
            Encoder bytes = new Encoder();
            result.ladder.write(bytes);
            LadderChange copy = new LadderChange().read(new Decoder().wrap(bytes));
            return new FirmEnd(copy.account, pair, result.pairSeq, Quotes.ladderId(pair), Side.BUY, null, copy);
        }
        return kind == LaneRecord.DONE && result.subject == Subject.OWN_MAKER && result.endsOthersOrder()
                ? new FirmEnd(
                        result.account,
                        pair,
                        result.pairSeq,
                        result.clientOrderId,
                        result.side,
                        result.states.requester,
                        null)
                : null;
    }
}
