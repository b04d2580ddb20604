package kestrel.funds.operations;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import kestrel.funds.FundsState;
import kestrel.funds.changes.Recorder;
import kestrel.protocol.Asset;
import kestrel.protocol.Key;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.ReversalVote;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * Reverses trades. If all three accounts are in partition 0 that is one step. Otherwise the partitions concerned take
 * turns, from partition 0 upwards: each locks what its accounts must give back, and says so in the ledger, which all of
 * them follow. After the last, partition 0 logs the reversal itself, and the others apply their part when the ledger has
 * it. A partition that cannot lock says that instead, and all release. Every step is logged together with the ledger
 * position that caused it, so a new leader neither repeats one nor leaves one out.
 */
public final class ReversalSteps {
    private final FundsState state;
    private final Recorder recorder;
    private final Consumer<Venue> configure;

    /** The latest, for the operator who is still asking. */
    private @Nullable ReversalVote refused;

    public ReversalSteps(FundsState state, Recorder recorder, Consumer<Venue> configure) {
        this.state = state;
        this.recorder = recorder;
        this.configure = configure;
    }

    /**
     * Returns the venue version that it made, or {@link Decisions#UNDECIDED} while it or an earlier one is under way.
     * Throws {@link Declined} before it changes anything.
     */
    long reverse(String keyId, long operationId, ReverseTrade reversal) {
        Venue venue = reversal.applyTo(venue());
        Declined.unless(venue.placement().pendingSplit() == null, "a funds partition is being added");
        Declined.unless(!state.decisions.isReversed(reversal), "the trade has already been reversed");
        if (state.reversal.get() != null) {
            return Decisions.UNDECIDED;
        }
        String shortfall = shortfall(reversal);
        Declined.unless(shortfall.isEmpty(), shortfall);
        if (partitionAfter(0, reversal) == 0) {
            return commit(keyId, reversal);
        }
        recorder.operate(new Operated(keyId, venue.version(), new ReversalVote(reversal, operationId, "")));
        return Decisions.UNDECIDED;
    }

    Optional<String> whyRefused(long operationId) {
        return Optional.ofNullable(refused)
                .filter(vote -> vote.operationId() == operationId)
                .map(ReversalVote::refusal);
    }

    /** Takes each operation in the ledger, with the partition that logged it. */
    public void onLedger(int from, Operated operated) {
        ReverseTrade pending = state.reversal.get();
        if (operated.operation() instanceof ReversalVote vote) {
            if (vote.agrees()
                    && !isFromBeforeSplit(operated)
                    && partitionAfter(from, vote.reversal()) == state.partition) {
                takeTurn(operated.keyId(), vote);
            } else if (!vote.agrees() && pending != null && from != state.partition) {
                drop(operated.keyId(), vote);
            }
        } else if (operated.operation() instanceof ReverseTrade done
                && state.partition != 0
                && pending != null
                && pending.trade().equals(done.trade())) {
            recorder.endReversal(true);
        }
    }

    /** Such a reversal has ended, and its accounts may since have moved. */
    private boolean isFromBeforeSplit(Operated vote) {
        return venue().placement().splits().stream().anyMatch(split -> split.version() > vote.venueVersion());
    }

    private void takeTurn(String keyId, ReversalVote asked) {
        if (state.partition != 0) {
            vote(keyId, asked, shortfall(asked.reversal()));
            return;
        }
        Key key = venue().key(keyId);
        if (key == null || key.revoked()) {
            drop(keyId, vote(keyId, asked, "the operator's key was revoked meanwhile"));
        } else {
            decide(keyId, asked, commit(keyId, asked.reversal()));
        }
    }

    private ReversalVote vote(String keyId, ReversalVote asked, String refusal) {
        ReversalVote vote = new ReversalVote(asked.reversal(), asked.operationId(), refusal);
        recorder.operate(new Operated(keyId, venue().version(), vote));
        return vote;
    }

    private void drop(String keyId, ReversalVote vote) {
        recorder.endReversal(false);
        if (state.partition == 0) {
            refused = vote;
            decide(keyId, vote, Reply.Decided.DECLINED);
        }
    }

    private long commit(String keyId, ReverseTrade reversal) {
        Venue next = venue().nextVersion();
        configure.accept(next);
        recorder.operate(new Operated(keyId, next.version(), reversal));
        return next.version();
    }

    private void decide(String keyId, ReversalVote vote, long version) {
        Key key = venue().key(keyId);
        if (key != null && state.decisions.find(Envelope.keyTagOf(key), vote.operationId()) == Decisions.UNDECIDED) {
            recorder.decide(Envelope.keyTagOf(key), vote.operationId(), version);
        }
    }

    /** The next that has one of the trade's accounts, or after the last of them partition 0. */
    private int partitionAfter(int partition, ReverseTrade reversal) {
        return LongStream.of(reversal.base().payer(), reversal.base().receiver())
                .mapToInt(state.listing()::partitionOf)
                .filter(other -> other > partition)
                .min()
                .orElse(0);
    }

    /** Empty if this partition's accounts can give back what they received. */
    private String shortfall(ReverseTrade reversal) {
        List<String> problems = new ArrayList<>();
        reversal.postings((account, asset, units) -> {
            if (!state.owns(account)) {
                return;
            }
            Asset owed = state.listing().assets().get(asset);
            if (state.balances.findAccount(account) == RecordTable.NONE) {
                problems.add("there is no account " + account);
            } else if (state.balances.available(state.balances.find(account, asset)) < -units) {
                problems.add("account " + account + " does not have " + owed.text(-units) + " " + owed.name()
                        + " available");
            }
        });
        return problems.isEmpty() ? "" : problems.getFirst();
    }

    private Venue venue() {
        return requireNonNull(state.venue());
    }
}
