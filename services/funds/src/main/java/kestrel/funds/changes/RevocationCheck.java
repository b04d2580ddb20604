package kestrel.funds.changes;

import java.util.Objects;
import java.util.function.Consumer;
import kestrel.funds.FundsState;
import kestrel.funds.sessions.Sessions;
import kestrel.protocol.Action;
import kestrel.protocol.Key;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Envelope;
import org.agrona.collections.Long2LongHashMap;

/** For the audit: follows a replay, and tells of each request or transfer that took effect for a key that was revoked, a frozen account or a closed pair, and of each order that was given other terms than its account's. */
public final class RevocationCheck {
    private final FundsState state;
    private final Consumer<String> violations;
    /** By batch of transfers, the key of its latest chunk. Unknown for a chunk that began before the replay did. */
    private final Long2LongHashMap senders = new Long2LongHashMap(0);

    public RevocationCheck(FundsState state, Consumer<String> violations) {
        this.state = state;
        this.violations = violations;
    }

    void onAccepted(Request request) {
        if (!state.terms.fits(request)) {
            violations.accept("request " + request.clientOrderId + " of account " + request.account
                    + " was accepted with other fee rates or another firm than the account had");
        }
        if (request.action != Action.REMOVE) {
            long keyTag = state.sessions.keyTag(Sessions.slotOf(request.session));
            if (state.restrictions.isRevoked(keyTag)) {
                report(keyTag, "request " + request.clientOrderId + " of account " + request.account);
            }
        }
        if (request.isPriced() || request.placesLevels()) {
            PairState pair = state.listing().pairs().get(request.pair).state();
            if (state.restrictions.isFrozen(request.account)) {
                reportStop(request, "it was frozen");
            } else if (pair == PairState.HALTED || pair == PairState.CANCEL_ONLY) {
                reportStop(request, "its pair was " + Words.of(pair));
            }
        }
    }

    void onMassCancel(int session) {
        if (state.restrictions.isRevoked(state.sessions.keyTag(session))) {
            report(state.sessions.keyTag(session), "a mass cancel");
        }
    }

    void onChunk(int batch, String keyId) {
        senders.put(batch, Envelope.keyTagOf(keyId));
    }

    void onTransfer(int batch, long account, boolean pays) {
        if (pays && state.restrictions.isFrozen(account)) {
            violations.accept("account " + account + " withdrew while it was frozen");
        }
        if (senders.containsKey(batch) && state.restrictions.isRevoked(senders.get(batch))) {
            report(senders.get(batch), "a transfer of account " + account);
        }
    }

    private void reportStop(Request request, String stop) {
        violations.accept(
                "request " + request.clientOrderId + " of account " + request.account + " was accepted while " + stop);
    }

    private void report(long keyTag, String what) {
        String key = Objects.requireNonNull(state.venue()).keys().stream()
                .map(Key::id)
                .filter(id -> Envelope.keyTagOf(id) == keyTag)
                .findAny()
                .orElse("that is no longer listed");
        violations.accept(what + " was accepted after the revocation of its key, " + key);
    }
}
