package kestrel.bench.api;

import java.util.concurrent.Executor;
import java.util.function.Supplier;
import kestrel.client.Client;
import kestrel.client.ReportListener;
import kestrel.protocol.client.Accounts;
import kestrel.runtime.EventLoop;

/**
 * What a sending thread gives one of its clients.
 *
 * @param number no other connection of the run has it
 * @param gateway the one on which the client starts, modulo their number
 * @param accounts whose requests it sends and whose reports it takes
 * @param binary connects through the client library, with these accounts and this listener
 * @param reader a client that gets no reports, for what an API has no message for
 * @param endOfTurn runs a task once the turn's requests have all been offered
 */
public record ClientContext(
        EventLoop loop,
        int number,
        int gateway,
        Accounts.Slice accounts,
        ReportListener listener,
        Supplier<Client> binary,
        Supplier<Client> reader,
        Executor endOfTurn) {
    /** Netty swallows what a handler throws, so handlers end the run through this. */
    public void fail(Throwable cause) {
        loop.post(() -> {
            throw new IllegalStateException("a client of an API has failed: " + cause, cause);
        });
    }
}
