package kestrel.funds.operations;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.funds.payouts.WitnessActions;
import kestrel.protocol.AccountTerms;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.PairState;
import kestrel.protocol.Reason;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.AddPartition;
import kestrel.protocol.operate.ClaimWitness;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.MoveTwin;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RelistPair;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.SetAccounts;
import kestrel.protocol.operate.SetAside;
import kestrel.protocol.operate.SetFeeClass;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetWitness;
import kestrel.protocol.operate.Stopgap;
import kestrel.protocol.operate.Stopgaps;
import kestrel.protocol.operate.WithReference;
import kestrel.protocol.payout.PayoutWitness;
import kestrel.state.LeaderContext;
import org.jspecify.annotations.Nullable;

/** Decides operators' actions, even under pressure, since that is when they are needed. A "no" is logged too, so that a late copy cannot succeed. */
public final class OperatorActions {
    /** The venue travels whole, in one message. */
    private static final int MAX_VENUE_BYTES = Envelope.MAX_MESSAGE_BYTES * 3 / 4;

    /** Freezes take room in the venue, which one firm must not use up. */
    private static final int MAX_FREEZES_OF_A_FIRM = 1024;

    private final FreezeOrder freezeOrder;
    private final FirmPace pace;
    private final FundsState state;
    private final LeaderContext context;
    private final Recorder recorder;
    private final Outbox outbox;
    private final Consumer<Venue> configure;
    private final ReversalSteps reversals;
    private final Prompts prompts;
    private final WitnessActions witness;
    /** Every account that is frozen has been so since this version of the venue. */
    private long frozenSince;

    /** The venue's version as this leadership began, which is after any promotion. */
    private final long firstVersion;

    private final StopgapProposals proposals;
    /** The version in which this leader of partition 0 last decided a stopgap. */
    private long stoppedIn;
    /** Of a version that the order log lacks, and that differs from this partition's only in what runs where. */
    private long obeyedVersion;

    public OperatorActions(
            FundsState state,
            LeaderContext context,
            Recorder recorder,
            Outbox outbox,
            ReversalSteps reversals,
            Prompts prompts,
            Waiters clock,
            WitnessActions witness,
            Consumer<Venue> configure) {
        this.witness = witness;
        pace = new FirmPace(clock);
        proposals = new StopgapProposals(context);
        freezeOrder = new FreezeOrder(clock, this::decline);
        this.prompts = prompts;
        this.reversals = reversals;
        this.state = state;
        this.context = context;
        this.recorder = recorder;
        this.outbox = outbox;
        this.configure = configure;
        Venue venue = state.venue();
        firstVersion = venue == null ? 0 : venue.version();
        frozenSince = firstVersion;
    }

    /** It has its place among its account's freezes all the same, since its client will try it again. */
    public void onBeyondRate(Envelope sender, Call.Operate call) {
        if (call.operation() instanceof SetFrozen set
                && keyThatMay(sender, set) != null
                && state.decisions.find(sender.keyTag(), call.operationId()) == Decisions.UNDECIDED) {
            freezeOrder.noteIfRoom(asked(sender, call, set));
        }
    }

    /** Returns false if the action is put off. */
    public boolean operate(Caller caller, Envelope sender, Call.Operate call) {
        Venue venue = Objects.requireNonNull(state.venue());
        Key key = keyThatMay(sender, call.operation());
        if (key == null) {
            outbox.fail(caller, call.callId(), Reason.FORBIDDEN);
            return true;
        }
        if (state.partition != 0) {
            return answerAsStopgap(caller, key, call, venue);
        }
        long version = state.decisions.find(sender.keyTag(), call.operationId());
        String why = version == Reply.Decided.DECLINED
                ? reversals
                        .whyRefused(call.operationId())
                        .orElse("it did not fit the venue when it first came"
                                + (call.operation() instanceof SetFrozen ? ", or a later freeze has overtaken it" : ""))
                : "";
        if (version == Decisions.UNDECIDED) {
            try {
                version = switch (call.operation()) {
                    // It may have waited out the absence in a socket, and would undo a later stop. A client that still
                    // wants it repeats it.
                    case Operation late
                    when !late.onlyStops() && sender.venueVersion < stoppedIn -> Decisions.UNDECIDED;
                    case ReverseTrade reversal -> reversals.reverse(key.id(), call.operationId(), reversal);
                    case WithReference both -> carryOutSteps(key, both, venue);
                    case SetFrozen set when freezeOrder.mustWait(asked(sender, call, set)) -> Decisions.UNDECIDED;
                    case SetFrozen set when !key.isVenues() -> carryOutForFirm(key, set, venue);
                    default -> carryOut(key, call.operation(), venue);
                };
            } catch (Declined declined) {
                version = Reply.Decided.DECLINED;
                why = String.valueOf(declined.getMessage());
            }
            if (version == Decisions.UNDECIDED) {
                if (call.operation() instanceof SetFrozen set) {
                    freezeOrder.onPutOff(asked(sender, call, set));
                }
                outbox.fail(caller, call.callId(), Reason.RESULTS_PENDING);
                return false;
            }
            recorder.decide(sender.keyTag(), call.operationId(), version);
        }
        if (call.operation() instanceof SetFrozen set) {
            // Also for a copy: while a freeze's command has not returned, the same command is its rerun, and has its
            // id.
            freezeOrder.onDecided(asked(sender, call, set), version != Reply.Decided.DECLINED);
        }
        reply(caller, call, version, why);
        return true;
    }

    private void reply(Caller caller, Call.Operate call, long version, String why) {
        Reply decided = new Reply.Decided(call.callId(), version, why);
        if (mustOutlastSite(call.operation().kind())) {
            outbox.replyLasting(caller, decided);
        } else {
            outbox.reply(caller, decided);
        }
    }

    /** Partition 0 decides it, and the others obey it until they have that version. */
    public void onStopgap(Stopgap stopgap) {
        Venue venue = Objects.requireNonNull(state.venue());
        if (state.partition != 0) {
            proposals.onHeard(stopgap);
            configure.accept(Stopgaps.apply(List.of(stopgap), venue));
        } else if (stopgap.number() > venue.stopgaps().decidedUpTo()) {
            adopt(stopgap, venue);
        }
        context.requestSeal();
    }

    /** The commands that tend machines, and a halt, must return while the order log is away. */
    public void onStoppedAsIn(Venue later) {
        Venue venue = Objects.requireNonNull(state.venue());
        if (venue.listing().equals(later.listing())
                && venue.keys().equals(later.keys())
                && venue.frozen().equals(later.frozen())
                && venue.terms().equals(later.terms())
                && venue.rulebook() == later.rulebook()) {
            obeyedVersion = later.version();
        }
    }

    /** Only a stopgap that is pending is sure to hold. An earlier one under the same id may have been lifted, so it is made again. */
    private boolean answerAsStopgap(Caller caller, Key key, Call.Operate call, Venue venue) {
        Stopgap asked = new Stopgap(Stopgap.UNNUMBERED, key.id(), call.operationId(), call.operation());
        if (venue.stopgaps().pending().stream()
                .anyMatch(each -> each.numbered(Stopgap.UNNUMBERED).equals(asked))) {
            reply(caller, call, venue.version(), "");
            return true;
        }
        try {
            proposals.propose(key, asked, venue);
        } catch (Declined declined) {
            outbox.reply(
                    caller,
                    new Reply.Decided(call.callId(), Reply.Decided.DECLINED, String.valueOf(declined.getMessage())));
            return true;
        }
        outbox.fail(caller, call.callId(), Reason.RESULTS_PENDING);
        return false;
    }

    /** It has been confirmed, so it holds whatever has become of its key or its limits, and even if its id was decided before. */
    private void adopt(Stopgap stopgap, Venue venue) {
        Operation operation = stopgap.operation();
        long keyTag = Envelope.keyTagOf(stopgap.keyId());
        boolean isNew = state.decisions.find(keyTag, stopgap.operationId()) == Decisions.UNDECIDED;
        Venue noted = venue.withStopgaps(new Stopgaps(stopgap.number(), List.of()));
        Optional<Venue> next = resultOf(operation, noted).filter(result -> isNew || !result.equals(noted));
        Key key = venue.key(stopgap.keyId());
        if (next.isPresent()) {
            stoppedIn = enact(key == null || key.revoked() ? "" : key.id(), operation, next.get(), venue);
        } else {
            configure.accept(noted.nextVersion());
        }
        if (isNew) {
            recorder.decide(keyTag, stopgap.operationId(), venue.version() + 1);
        }
        if (operation instanceof SetFrozen(long account, boolean _)) {
            freezeOrder.onDecided(new FreezeOrder.Asked(keyTag, stopgap.operationId(), account, true), true);
        }
    }

    /** Empty if its pair or key has ended meanwhile, or if it would revoke the last operator, as when two revoke each other. */
    private static Optional<Venue> resultOf(Operation stop, Venue venue) {
        try {
            return Optional.of(RetiredKeys.dropOldest(venue, stop.applyTo(venue)))
                    .filter(next -> next.keys().stream().anyMatch(key -> key.isVenues() && !key.revoked()));
        } catch (Declined _) {
            return Optional.empty();
        }
    }

    private @Nullable Key keyThatMay(Envelope sender, Operation operation) {
        // The gateway may not have heard of a revocation yet.
        Key key = Objects.requireNonNull(state.venue()).key(sender.keyId());
        boolean may = (state.partition == 0 || (operation.onlyStops() && state.rules.takeStopgaps()))
                && key != null
                && !key.revoked()
                && key.access().includes(Key.Access.RISK)
                && operation.isAllowed(key);
        return may ? key : null;
    }

    private static boolean mustOutlastSite(Operation.Kind kind) {
        return switch (kind) {
            case ISSUE_KEY, REVOKE_KEY, SET_FROZEN, REVERSE_TRADE, REVERSAL_VOTE -> true;
            case LIST_ASSET, LIST_PAIR, SET_FEES, SET_PAIR_STATE -> true;
            case SET_PROTECTION, CHANGE_GUARDS, SET_REFERENCE, WITH_REFERENCE -> true;
            case SET_FEE_CLASS, SET_ACCOUNTS, DELIST_PAIR, RELIST_PAIR -> true;
            case SET_ASIDE, BRING_BACK, FINALIZE_UPGRADE, END_OLD_CLUSTER, SET_WITNESS, CLAIM_WITNESS -> true;
            // A forced promotion halts the venue anyway.
            case SET_HALTED -> false;
            // These tend the site's own machines, which must be possible while its standby is away.
            case ENROL, DISMISS, MOVE_TWIN, SET_ISOLATED, NOTE_BACKUP, REMARK -> false;
            // No partition is added while there is a standby.
            case SET_PAUSED, SPLIT_PARTITION, ADD_PARTITION, CALL_OFF_PARTITION -> false;
            // Funds takes these steps by itself, and a promoted standby takes them again.
            case RETIRE_BATCH, ROOM_STEP -> false;
        };
    }

    public void readVenue(Caller caller, Envelope sender, Call.ReadVenue call) {
        Venue venue = Objects.requireNonNull(state.venue());
        if (!sender.has(Key.Access.RISK)) {
            outbox.fail(caller, call.callId(), Reason.FORBIDDEN);
        } else if (Math.max(venue.version(), obeyedVersion) < call.leastVersion()) {
            outbox.fail(caller, call.callId(), Reason.RESULTS_PENDING);
        } else {
            List<Key> keys = venue.keys().stream()
                    .filter(key -> caller.covers(key.firstAccount()) && caller.covers(key.lastAccount()))
                    .map(Key::withoutHash)
                    .toList();
            List<Long> frozen = venue.frozen().stream().filter(caller::covers).toList();
            // What other firms pay is the venue's secret.
            Key key = venue.key(sender.keyId());
            AccountTerms terms = key != null && key.isVenues() ? venue.terms() : AccountTerms.EMPTY;
            outbox.reply(
                    caller,
                    new Reply.Configured(
                            call.callId(),
                            venue.withKeys(keys)
                                    .withFrozen(frozen)
                                    .withTerms(terms)
                                    .withStopgaps(Stopgaps.NONE)));
        }
    }

    private long carryOutSteps(Key key, WithReference both, Venue venue) {
        // Either step may be declined, and then neither is made.
        requireActive(both);
        requireRoom(both.applyTo(venue), venue, both.change() instanceof ListPair);
        if (awaitsTakeovers(both.applyTo(venue)) || awaitsClaim(both.applyTo(venue))) {
            return Decisions.UNDECIDED;
        }
        long version = venue.version();
        for (Operation step : both.steps(venue.listing())) {
            version = carryOut(key, step, Objects.requireNonNull(state.venue()));
        }
        return version;
    }

    /** Throws {@link Declined}, or leaves the action undecided, before it changes anything. */
    private long carryOut(Key key, Operation operation, Venue venue) {
        requireActive(operation);
        Venue next = RetiredKeys.dropOldest(venue, operation.applyTo(venue));
        if (operation instanceof SetFrozen set
                && next.frozen().size() < venue.frozen().size()
                && !hasHeardOfFreeze(venue, set.account())) {
            return Decisions.UNDECIDED;
        }
        if (operation instanceof IssueKey(Key issued)) {
            Declined.unless(
                    !state.retiredKeys.holds(Envelope.keyTagOf(issued)),
                    "a key named " + issued.id() + " has been issued before");
        }
        // Adding stops earlier than changing, so the operator of a full venue can still freeze, halt and revoke.
        boolean adds = !key.isVenues()
                || operation instanceof IssueKey
                || operation instanceof ListAsset
                || operation instanceof RelistPair
                || operation instanceof SetFeeClass
                || operation instanceof SetAccounts
                || operation instanceof ListPair;
        requireRoom(next, venue, adds);

        List<List<String>> twins = venue.placement().twins();
        if (operation instanceof MoveTwin(int service, String _, String to)
                && !twins.get(service).contains(to)) {
            Optional<String> shortfall = context.heapShortfall(twins, service, to);
            Declined.unless(shortfall.isEmpty(), shortfall.orElse(""));
        }
        if (operation instanceof AddPartition) {
            Declined.unless(state.reversal.get() == null, "a trade is being reversed; try again once that is over");
        }
        if (operation instanceof SetAside(int shard, long fromStamp)) {
            Declined.unless(
                    fromStamp > state.lanes.appliedStamp(shard), "shard " + shard + " has already got past that batch");
        }
        if (awaitsTakeovers(next)
                || awaitsClaim(next)
                || (operation instanceof ClaimWitness claim && !witness.claim(claim))) {
            return Decisions.UNDECIDED;
        }
        if (operation instanceof SetWitness set) {
            PayoutWitness named = witness.name(set);
            if (named == null) {
                return Decisions.UNDECIDED;
            }
            next = next.withWitness(named);
        }
        return enact(key.id(), operation, next.owingFence(next.owesFence() && isShut(next.listing())), venue);
    }

    private long enact(String keyId, Operation operation, Venue result, Venue venue) {
        Venue next = result.nextVersion();
        frozenSince = next.frozen().size() > venue.frozen().size() ? next.version() : frozenSince;
        prompts.onOperating(operation, next.listing());
        configure.accept(next);
        recorder.operate(new Operated(
                keyId, next.version(), operation.settledIn(venue.listing()).withoutSecrets()));
        prompts.onOperated(operation, venue.listing());
        return next.version();
    }

    /** After a forced promotion, a partition that missed the halt would never cancel its quotes, which trade even while it is away. */
    private boolean awaitsTakeovers(Venue next) {
        return state.reopening.endsHaltOfPromotion(next)
                && !IntStream.range(1, next.listing().partitions())
                        .allMatch(partition -> context.hasTaken(partition, firstVersion));
    }

    /** A claim halts the old venue, so this comes after every other reason to decline. */
    private boolean awaitsClaim(Venue next) {
        return next.owesFence() && !isShut(next.listing()) && !witness.claim(new ClaimWitness(History.UNKNOWN));
    }

    private static boolean isShut(Listing listing) {
        return listing.isHalted()
                && listing.pairs().stream()
                        .allMatch(pair -> pair.state() == PairState.HALTED
                                || pair.state() == PairState.CANCEL_ONLY
                                || pair.state().hasEnded());
    }

    private long carryOutForFirm(Key key, SetFrozen set, Venue venue) {
        long keyTag = Envelope.keyTagOf(key);
        boolean wasFrozen = state.restrictions.isFrozen(set.account());
        boolean changesNothing = set.frozen() ? wasFrozen && state.freezes.covers(set.account(), keyTag) : !wasFrozen;
        if (changesNothing) {
            return venue.version();
        }
        if (!pace.allows(keyTag, set.frozen())) {
            return Decisions.UNDECIDED;
        }
        requireFirmMay(keyTag, set, wasFrozen);
        long version = carryOut(key, set, venue);
        if (version != Decisions.UNDECIDED) {
            pace.charge(keyTag, set.frozen(), bytes(venue));
        }
        return version;
    }

    private void requireFirmMay(long keyTag, SetFrozen set, boolean wasFrozen) {
        Declined.unless(
                set.frozen() || !wasFrozen || state.freezes.isSetOnlyBy(set.account(), keyTag),
                "account " + set.account()
                        + " was frozen by the venue or another key, and only the venue can lift that");
        Declined.unless(
                !set.frozen() || wasFrozen || state.freezes.countSetOnlyBy(keyTag) < MAX_FREEZES_OF_A_FIRM,
                "this key has " + MAX_FREEZES_OF_A_FIRM + " accounts frozen, which is the most; ask the venue");
    }

    private static FreezeOrder.Asked asked(Envelope sender, Call.Operate call, SetFrozen set) {
        return new FreezeOrder.Asked(sender.keyTag(), call.operationId(), set.account(), set.frozen());
    }

    private void decline(FreezeOrder.Asked waiting) {
        if (state.decisions.find(waiting.keyTag(), waiting.operationId()) == Decisions.UNDECIDED) {
            recorder.decide(waiting.keyTag(), waiting.operationId(), Reply.Decided.DECLINED);
        }
    }

    /** A partition takes only the latest version, and would never cancel for a freeze that had been lifted by then. */
    private boolean hasHeardOfFreeze(Venue venue, long account) {
        return Stream.of(venue.listing(), venue.ownership())
                .map(listing -> listing.partitionOf(account))
                .allMatch(owner -> owner == state.partition || context.hasTaken(owner, frozenSince));
    }

    private void requireActive(Operation operation) {
        Declined.unless(
                state.rules.active().includes(operation.since()),
                "that came with release " + operation.since().release()
                        + ", which is not active yet; run upgrade finalize first");
    }

    private static void requireRoom(Venue next, Venue before, boolean adds) {
        int limit = adds ? MAX_VENUE_BYTES * 3 / 4 : MAX_VENUE_BYTES;
        Declined.unless(
                bytes(next) <= Math.max(limit, bytes(before)),
                "the venue's configuration would pass " + limit + " bytes");
    }

    private static int bytes(Venue venue) {
        Encoder out = new Encoder();
        venue.write(out);
        return out.size();
    }
}
