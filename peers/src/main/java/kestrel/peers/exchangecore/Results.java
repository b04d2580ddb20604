package kestrel.peers.exchangecore;

import exchange.core2.core.common.MatcherEventType;
import exchange.core2.core.common.MatcherTradeEvent;
import exchange.core2.core.common.cmd.CommandResultCode;
import exchange.core2.core.common.cmd.OrderCommand;
import java.util.function.ObjLongConsumer;
import kestrel.bench.Summary;
import kestrel.peers.Meter;
import org.jspecify.annotations.Nullable;

/** Runs on exchange-core's last stage, which sees a command once it is matched and its journal write is synced. */
final class Results implements ObjLongConsumer<OrderCommand> {
    private volatile @Nullable Meter meter;
    private long trades;
    private long failures;

    /** Until this call, commands set the venue up and are not timed. */
    void measureWith(Meter newMeter) {
        meter = newMeter;
    }

    @Override
    public void accept(OrderCommand command, long sequence) {
        switch (command.command) {
            case PLACE_ORDER, CANCEL_ORDER, MOVE_ORDER -> order(command);
            case ADD_USER, BALANCE_ADJUSTMENT -> check(command);
            default -> {}
        }
    }

    /** Call it once a later command has completed, which makes this thread's counts visible. */
    void addTo(Summary summary) {
        summary.violations += failures;
        summary.figure("trades_with_warm_up", trades);
    }

    private void order(OrderCommand command) {
        Meter current = meter;
        if (current != null) {
            current.answered(command.timestamp, System.nanoTime());
        }
        for (MatcherTradeEvent event = command.matcherEvent; event != null; event = event.nextEvent) {
            trades += event.eventType == MatcherEventType.TRADE ? 1 : 0;
        }
        check(command);
    }

    /** A cancel may come after its order has filled. Any other failure means that it was spared work. */
    private void check(OrderCommand command) {
        CommandResultCode code = command.resultCode;
        if (code != CommandResultCode.SUCCESS
                && code != CommandResultCode.MATCHING_UNKNOWN_ORDER_ID
                && failures++ == 0) {
            System.err.println("exchange-core failed " + command);
        }
    }
}
