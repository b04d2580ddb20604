package kestrel.web;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Client;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountCall.Timer.Step;
import kestrel.protocol.funds.AccountReply.TimerState;

/** The operations on the timers that cancel an account's orders. {@code defaultName} is for a client that names no timer. */
final class TimerCalls {
    private TimerCalls() {}

    static CompletableFuture<Calls.Body> make(Step step, Fields fields, Client client, String defaultName) {
        return client.timer(
                        step,
                        fields.count(Field.ACCOUNT),
                        name(fields, defaultName),
                        fields.count(Field.GENERATION),
                        step == Step.START ? timeoutMillis(fields) : 0)
                .thenApply(after -> {
                    if (!after.applied()) {
                        throw conflict(after);
                    }
                    return (_, out) -> out.number("generation", after.generation());
                });
    }

    static CompletableFuture<Calls.Body> cancelOnDisconnect(Fields fields, Client client, String defaultName) {
        Duration timeout = Duration.ofMillis(fields.count(Field.TIMEOUT_MS) == 0 ? 0 : timeoutMillis(fields));
        return client.cancelOnDisconnect(fields.count(Field.ACCOUNT), name(fields, defaultName), timeout)
                .thenApply(_ -> (_, _) -> {});
    }

    private static long name(Fields fields, String defaultName) {
        return Calls.name(fields.text(Field.TIMER, defaultName));
    }

    private static long timeoutMillis(Fields fields) {
        return fields.count(Field.TIMEOUT_MS, AccountCall.Timer.MIN_MILLIS, AccountCall.Timer.MAX_MILLIS, 0);
    }

    private static HttpError conflict(TimerState now) {
        String advice = "; to start it, send cancel_after with this generation";
        return switch (now.state()) {
            case FIRED -> HttpError.ofTimer("fired", "the timer has fired" + advice, now.generation());
            case STOPPED -> HttpError.ofTimer("stopped", "the timer was stopped" + advice, now.generation());
            case NONE -> HttpError.ofTimer("no_timer", "funds knows of no such timer" + advice, now.generation());
            case RUNNING ->
                HttpError.ofTimer(
                        "superseded",
                        "the timer runs in another generation, and may have fired before",
                        now.generation());
        };
    }
}
