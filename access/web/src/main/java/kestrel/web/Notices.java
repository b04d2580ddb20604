package kestrel.web;

import kestrel.client.Markets;
import kestrel.protocol.Pair;
import kestrel.protocol.Phase;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.client.Notice;

/**
 * Writes the venue's status messages as JSON for the WebSocket: changes to pairs and their phases, deposits and
 * withdrawals.
 */
final class Notices {
    private Notices() {}

    /** Opens an object, and leaves it open. */
    static Json write(Notice notice, Markets markets, Json out) {
        switch (notice) {
            case Notice.PairChanged(long _, Notice.Change change, Pair pair) ->
                Calls.writePair(
                        pair.withState(Phase.shown(pair, pair.inPause())),
                        markets,
                        out.object().text("type", "pair").word("change", change));
            case Notice.PhaseChanged(long _, PhaseChange change) -> writePhase(change, markets, out.object());
            case Notice.Transferred transfer -> {
                out.object()
                        .text("type", transfer.units() > 0 ? "deposit" : "withdrawal")
                        .number("account", transfer.account());
                out.text("asset", markets.asset(transfer.asset()).name());
                out.amount("amount", Math.abs(transfer.units()), markets.unitSize(transfer.asset()));
                out.text("reference", transfer.reference());
            }
        }
        return out.number("time_us", notice.timeMicros());
    }

    private static void writePhase(PhaseChange change, Markets markets, Json out) {
        int pair = change.pair();
        out.text("type", "phase").word("change", change.kind());
        out.text("pair", markets.pair(pair).name()).number("pair_seq", change.pairSeq());
        if (change.price() != 0) {
            out.amount("price", change.price(), markets.tickSize(pair));
        }
        if (change.kind() == PhaseChange.Kind.UNCROSS) {
            out.amount("volume", change.volume(), markets.lotSize(pair));
        } else if (change.kind() == PhaseChange.Kind.BREAKER) {
            out.number("ends_at_us", change.endsAtMicros());
        }
    }
}
