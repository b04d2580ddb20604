package kestrel.funds.payouts;

import java.util.ArrayList;
import java.util.List;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.changes.Recorder;
import kestrel.protocol.Asset;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.payout.Payout;
import kestrel.state.LeaderContext;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * After a restore, lists the withdrawals that the payout log has and the restored funds log lacks, and debits them
 * again. A payout whose account is short stays owed, so the operator may book lost deposits before or after this.
 */
public record Rebooking(
        FundsState state, LeaderContext context, Recorder recorder, PayoutRecorder payouts, Outbox outbox) {
    private static final int PAGE_ROWS = 512;

    public void answer(Caller caller, Envelope sender, Call.Rebook call) {
        Reason obstacle = sender.isVenues() ? obstacle(call.books()) : Reason.FORBIDDEN;
        if (obstacle != null) {
            outbox.fail(caller, call.callId(), obstacle);
            return;
        }
        List<Payout> left = new ArrayList<>();
        List<Long> available = new ArrayList<>();
        int booked = 0;
        var next = state.payouts.owed.firstFrom(call.from());
        for (;
                next != null && booked + left.size() < PAGE_ROWS;
                next = state.payouts.owed.firstFrom(next.getKey() + 1)) {
            Payout payout = next.getValue();
            int asset = idHere(payout.source().asset());
            int balance = asset < 0 ? RecordTable.NONE : state.balances.find(payout.account(), asset);
            if (call.books() && balance != RecordTable.NONE && state.balances.withdrawable(balance) >= payout.units()) {
                recorder.rebook(next.getKey(), payout, asset);
                booked++;
            } else {
                left.add(payout);
                available.add(balance == RecordTable.NONE ? 0 : state.balances.available(balance));
            }
        }
        outbox.reply(
                caller, new Reply.Unbooked(call.callId(), booked, left, available, next == null ? 0 : next.getKey()));
    }

    private @Nullable Reason obstacle(boolean books) {

        if (state.isDividing()) {
            return Reason.SHARD_RECOVERING;
        }
        // Once the claim has been read, the list is final, and needs the witness no more.
        if (state.payouts.lacksClaim() && !state.payouts.isContradicted() && (books || !payouts.isAtEnd())) {
            return payouts.reasonToWait();
        }
        return books ? context.pressure() : null;
    }

    /** Negative if no asset has that name and those decimals. It may have been listed after the backup. */
    private int idHere(Asset paid) {
        return state.listing().assets().stream()
                .filter(asset -> asset.name().equals(paid.name()) && asset.decimals() == paid.decimals())
                .mapToInt(Asset::id)
                .findAny()
                .orElse(-1);
    }
}
