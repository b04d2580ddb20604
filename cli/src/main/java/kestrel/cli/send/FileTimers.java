package kestrel.cli.send;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import kestrel.cli.input.OrderRow;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.cluster.CommandException;
import kestrel.protocol.Reason;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** The cancel-on-disconnect timers that a file's rows ask for. They fire once {@code send} has ended or died. */
final class FileTimers {
    /** The same in every run, so that sending a file again within the grace keeps the orders. */
    private static final long NAME = 0;

    private final Long2LongHashMap graces = new Long2LongHashMap(OrderRow.NO_TIMER_CHANGE);
    private @Nullable CompletableFuture<Boolean> setting;

    /**
     * Whether the row may go on: its account's timer is as it asks, so that no order rests unguarded, or it has been rejected for
     * its account.
     */
    boolean prepare(OrderRow row, Client client) {
        long account = row.request.account;
        if (row.graceMillis == OrderRow.NO_TIMER_CHANGE || row.graceMillis == graces.get(account)) {
            return true;
        }
        if (setting == null) {
            setting = client.cancelOnDisconnect(account, NAME, Duration.ofMillis(row.graceMillis));
        }
        if (!setting.isDone()) {
            return false;
        }
        if (setting.isCompletedExceptionally()) {
            if (setting.exceptionNow() instanceof ClientException refusal
                    && (refusal.reason() == Reason.UNKNOWN_ACCOUNT || refusal.reason() == Reason.FORBIDDEN)) {
                row.rejection = row.rejection == null ? refusal.reason() : row.rejection;
                setting = null;
                return true;
            }
            throw new CommandException("cannot set cancel on disconnect for account " + account + ": "
                    + setting.exceptionNow().getMessage());
        }
        setting = null;
        graces.put(account, row.graceMillis);
        return true;
    }
}
