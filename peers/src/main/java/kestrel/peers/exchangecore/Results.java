package kestrel.peers.exchangecore;

import exchange.core2.core.common.MatcherEventType;
import exchange.core2.core.common.MatcherTradeEvent;
import exchange.core2.core.common.cmd.CommandResultCode;
import exchange.core2.core.common.cmd.OrderCommand;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import kestrel.bench.Summary;
import kestrel.peers.Meter;
import kestrel.peers.Schedule;
import org.jspecify.annotations.Nullable;

/** Runs on exchange-core's last stage, which sees a command once it is matched and its journal write is synced. */
final class Results implements ObjLongConsumer<OrderCommand> {
    private volatile @Nullable Schedule schedule;
    /** Made on this thread, so that it shares no cache line with the sender's objects. */
    private @Nullable Meter meter;

    private long trades;
    private long failures;

    /** Call it before the first order. */
    void expect(Schedule orders) {
        schedule = orders;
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
    Summary finish(boolean everythingSent) {
        Summary summary = meter().finish(everythingSent);
        summary.violations += failures;
        summary.figure("trades_with_warm_up", trades);
        return summary;
    }

    private Meter meter() {
        if (meter == null) {
            meter = Objects.requireNonNull(schedule).newMeter();
        }
        return meter;
    }

    private void order(OrderCommand command) {
        meter().answered(command.timestamp, System.nanoTime());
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
