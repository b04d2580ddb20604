package kestrel.protocol.operate;

import java.util.function.Function;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.ledger.PostingSink;
import kestrel.protocol.legacy.EndOldCluster;
import kestrel.protocol.legacy.SetPaused;
import kestrel.protocol.legacy.SplitPartition;

/**
 * An operator's action. Funds partition 0 decides it once, and logs it with the operator's key. The other partitions
 * and every process then get the venue that results, and the ledger keeps the action for good.
 */
public interface Operation {
    /** Ordinals are stored codes, so new kinds go last. */
    enum Kind {
        ISSUE_KEY(IssueKey::read),
        REVOKE_KEY(RevokeKey::read),
        LIST_ASSET(ListAsset::read),
        LIST_PAIR(ListPair::read),
        SET_FEES(SetFees::read),
        SET_PAIR_STATE(SetPairState::read),
        SET_FROZEN(SetFrozen::read),
        REVERSE_TRADE(ReverseTrade::read),
        ENROL(Enrol::read),
        DISMISS(Dismiss::read),
        MOVE_TWIN(MoveTwin::read),
        REMARK(Remark::read),
        SET_ASIDE(SetAside::read),
        BRING_BACK(BringBack::read),
        SET_PAUSED(SetPaused::read),
        SPLIT_PARTITION(SplitPartition::read),
        SET_HALTED(SetHalted::read),
        NOTE_BACKUP(NoteBackup::read),
        SET_PROTECTION(SetProtection::read),
        RETIRE_BATCH(RetireBatch::read),
        REVERSAL_VOTE(ReversalVote::read),
        ADD_PARTITION(AddPartition::read),
        CALL_OFF_PARTITION(CallOffPartition::read),
        SET_ISOLATED(SetIsolated::read),
        ROOM_STEP(RoomStep::read),
        CHANGE_GUARDS(ChangeGuards::read),
        FINALIZE_UPGRADE(FinalizeUpgrade::read),
        SET_REFERENCE(SetReference::read),
        WITH_REFERENCE(WithReference::read),
        END_OLD_CLUSTER(EndOldCluster::read),
        SET_FEE_CLASS(SetFeeClass::read),
        SET_ACCOUNTS(SetAccounts::read),
        DELIST_PAIR(DelistPair::read),
        RELIST_PAIR(RelistPair::read),
        SET_WITNESS(SetWitness::read),
        CLAIM_WITNESS(ClaimWitness::read);

        @SuppressWarnings("ImmutableEnumChecker") // A static method has no state.
        private final Function<Decoder, Operation> reader;

        Kind(Function<Decoder, Operation> reader) {
            this.reader = reader;
        }
    }

    Kind kind();

    void writeFields(Encoder out);

    /**
     * The venue after the action, still with its old version, which funds raises.
     *
     * @throws Declined if the action does not fit the venue
     */
    Venue applyTo(Venue venue);

    /** A line for people, with no secret. The listing is any from after the action. */
    String describe(Listing listing);

    /** The rulebook that must be active first, since an earlier release could not read what the action stores. */
    default Rulebook since() {
        return Rulebook.V0_2;
    }

    /** Declines the action unless those rules allow it. */
    default void requireActive(Rulebook active) {
        Declined.unless(
                active.includes(since()),
                "that came with release " + since().release()
                        + ", which is not active yet; run upgrade finalize first");
    }

    /**
     * Whether it does nothing but stop trading or a key. It is then safe to obey before it has been decided, as
     * a {@link Stopgap}.
     */
    default boolean onlyStops() {
        return false;
    }

    /** Whether it is done only once this partition has it. One that is passed over takes it before any request when it is back. */
    default boolean needs(int partition, Venue after) {
        return true;
    }

    /** Asked only about an operator's key. */
    default boolean isAllowed(Key key) {
        return key.isVenues();
    }

    /** Whether a funds partition does it by itself, under no key, so that it is not listed among operators' actions. */
    default boolean isHousekeeping() {
        return false;
    }

    /** The same action, with what it leaves open taken from the listing. */
    default Operation settledIn(Listing listing) {
        return this;
    }

    /** The form that the ledger keeps. */
    default Operation withoutSecrets() {
        return this;
    }

    /** The money that the action moves between free balances. */
    default void postings(PostingSink sink) {}

    default void write(Encoder out) {
        writeFields(out.code(kind()));
    }

    static Operation read(Decoder in) {
        return in.code(Kind.values()).reader.apply(in);
    }
}
