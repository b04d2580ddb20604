package kestrel.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.Ladder;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

/** Which refused requests {@code send} may still retry. */
class InFlightTest {
    private final InFlight inFlight = new InFlight(new int[] {0, 0, 1, 1});

    @Test
    void onlyAnOrdersLatestReplaceIsRetried() {
        assertThat(retried(order(1, 0), replace(2, 1), replace(3, 9), replace(4, 1)))
                .containsExactly(3L, 4L);
    }

    @Test
    void noReplaceIsRetriedAfterACancelOrAMassCancel() {
        assertThat(retried(replace(1, 8), new Request().cancel(1, 2, 0, 8))).containsExactly(2L);
        assertThat(retried(replace(3, 9), new Request().massCancel(1, 4, 0), replace(5, 7)))
                .containsExactly(4L, 5L);
    }

    @Test
    void aMassCancelIsNotRetriedOnceItWouldTakeALaterOrder() {
        assertThat(retried(
                        new Request().massCancel(1, 1, 0),
                        new Request().massCancel(1, 2, 1),
                        new Request().massCancel(1, 3, Request.ALL_PAIRS),
                        new Request().massCancel(2, 4, Request.ALL_PAIRS),
                        order(5, 1)))
                .containsExactly(1L, 4L, 5L);
    }

    @Test
    void aProtectIsSupersededOnlyByOneOfItsKind() {
        assertThat(retried(protect(1, 0), byValue(2, 0), quote(3, 0))).containsExactly(1L, 2L, 3L);
        assertThat(retried(byValue(1, 0), protect(2, 0), protect(3, 1), protect(4, 0)))
                .containsExactly(1L, 3L, 4L);
    }

    @Test
    void aLimitByValueIsSupersededOnAnyPairOfItsQuoteAsset() {
        assertThat(retried(byValue(1, 0), byValue(2, 1), byValue(3, 2))).containsExactly(2L, 3L);
    }

    @Test
    void aQuoteWaitsUntilTheProtectsThatGuardItAreAccepted() {
        inFlight.add(protect(1, 0), 0);
        inFlight.add(byValue(2, 1), 0);

        assertThat(inFlight.awaitedProtect(quote(3, 0))).isSameAs(inFlight.get(0));
        assertThat(inFlight.awaitedProtect(quote(3, 2))).isNull();
        assertThat(inFlight.awaitedProtect(
                        new Request().quote(1, 3, 0, Ladder.builder().build())))
                .isNull();
        inFlight.get(0).accepted = true;
        assertThat(inFlight.awaitedProtect(quote(3, 0))).isSameAs(inFlight.get(1));
        inFlight.get(1).accepted = true;
        assertThat(inFlight.awaitedProtect(quote(3, 0))).isNull();
    }

    @Test
    void aProtectDoesNotInheritTheRefusalOfItsEntrysLastRequest() {
        inFlight.add(order(1, 1), 0);
        inFlight.get(0).lastRefusal = Reason.PAIR_HALTED;
        inFlight.remove(inFlight.get(0));

        inFlight.add(protect(2, 0), 0);

        assertThat(inFlight.get(0).lastRefusal).isNull();
    }

    @Test
    void aQuoteDoesNotWaitForAProtectThatRepeatsTheLimitInForce() {
        inFlight.add(protect(1, 0), 0);
        inFlight.onAccepted(inFlight.get(0));
        inFlight.add(protect(2, 0), 0);
        assertThat(inFlight.awaitedProtect(quote(3, 0))).isNull();

        inFlight.add(new Request().protect(1, 4, 0, 0, 0), 0);
        inFlight.add(protect(5, 0), 0);
        inFlight.onAccepted(inFlight.get(1));
        assertThat(inFlight.awaitedProtect(quote(6, 0))).isSameAs(inFlight.get(3));
    }

    @Test
    void itDoesOnceThatLimitHasTripped() {
        inFlight.add(protect(1, 0), 0);
        inFlight.add(byValue(2, 0), 0);
        inFlight.onAccepted(inFlight.get(0));
        inFlight.onAccepted(inFlight.get(1));
        inFlight.onTripped(1, 1, true);
        inFlight.add(protect(3, 0), 0);
        inFlight.add(byValue(4, 0), 0);
        assertThat(inFlight.awaitedProtect(quote(5, 0))).isSameAs(inFlight.get(3));

        inFlight.onTripped(1, 0, false);
        assertThat(inFlight.awaitedProtect(quote(5, 0))).isSameAs(inFlight.get(2));
    }

    @Test
    void aLimitByValueMayHaveTrippedOnAPairThatWasListedMeanwhile() {
        inFlight.add(byValue(1, 0), 0);
        inFlight.onAccepted(inFlight.get(0));

        inFlight.onTripped(1, 4, true);

        inFlight.add(byValue(2, 0), 0);
        assertThat(inFlight.awaitedProtect(quote(3, 0))).isSameAs(inFlight.get(1));
    }

    private static Request protect(long id, int pair) {
        return new Request().protect(1, id, pair, 5, 1000);
    }

    private static Request byValue(long id, int pair) {
        return new Request().protectByValue(1, id, pair, 500, 1000);
    }

    private static Request quote(long id, int pair) {
        return new Request().quote(1, id, pair, Ladder.builder().bid(1, 1).build());
    }

    private List<Long> retried(Request... file) {
        List<InFlight.Entry> entries = Stream.of(file)
                .map(request -> {
                    int tag = inFlight.nextTag();
                    inFlight.add(request, 0);
                    return inFlight.get(tag);
                })
                .toList();
        List<Long> ids = entries.stream()
                .filter(entry -> !inFlight.isSuperseded(entry))
                .map(entry -> entry.request.clientOrderId)
                .toList();
        entries.forEach(inFlight::remove);
        return ids;
    }

    private static Request order(long id, int pair) {
        return new Request().limit(1, id, pair, Side.BUY, TimeInForce.GTC, 1, 1);
    }

    private static Request replace(long id, long target) {
        return new Request().replace(1, id, 0, target, 1, 1);
    }
}
