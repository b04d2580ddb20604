package kestrel.web;

import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Venue;
import kestrel.protocol.Words;
import kestrel.protocol.client.Closure;

/**
 * Writes and checks the fields by which a custody system tells the real venue from one that a restore has superseded:
 * the payout log's epoch, and the history. A request that names a later one than this gateway knows is refused.
 */
final class Epochs {
    private Epochs() {}

    /** A venue with no witness, and so no epoch, says nothing unless it is a drill. */
    static void write(long epoch, boolean drill, Json out) {
        if (drill) {
            out.flag("drill", true);
        } else if (epoch != 0) {
            out.number("epoch", epoch);
        }
    }

    static void require(long named, long own) {
        if (named > own) {
            throw HttpError.of(
                    Reason.SUPERSEDED,
                    "epoch " + named
                            + " is later than any that this gateway knows of; send the same to the venue that has it");
        }
    }

    /** A later history has not ended, so its clients must not be told to start afresh here. */
    static void requireHistory(long named, Listing listing) {
        if (named != listing.history()) {
            throw named > listing.history()
                    ? HttpError.ofLaterHistory(named, History.ended(named, listing))
                    : ended(History.ended(named, listing));
        }
    }

    /** Unless this venue has taken the payouts back from that history, which ends it after all. */
    static HttpError review(HttpError error, Venue venue) {
        return error.laterHistory > venue.witness().laterClaimant() || venue.owesFence()
                ? error
                : ended("history " + error.laterHistory + " is over, since an operator has gone back to history "
                        + venue.listing().history() + "; resend nothing, reconcile, and start afresh");
    }

    private static HttpError ended(String message) {
        return new HttpError(410, Words.of(Closure.HISTORY_ENDED), message);
    }
}
