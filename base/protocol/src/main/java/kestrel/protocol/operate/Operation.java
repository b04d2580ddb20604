package kestrel.protocol.operate;

import java.util.function.Function;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.RecordCodec;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.ledger.PostingSink;

/**
 * An operator's action. Funds partition 0 decides it once, and logs it with the operator's key. The other partitions
 * and every process then get the venue that results, and the ledger keeps the action for good.
 */
public interface Operation {
    /** Ordinals are stored codes, so new kinds go last. */
    enum Kind {
        ISSUE_KEY(IssueKey.class),
        REVOKE_KEY(RevokeKey.class),
        LIST_ASSET(ListAsset.class),
        LIST_PAIR(ListPair.class),
        SET_FEES(SetFees.class),
        SET_PAIR_STATE(SetPairState.class),
        SET_FROZEN(SetFrozen.class),
        REVERSE_TRADE(ReverseTrade::read),
        ENROL(Enrol.class),
        DISMISS(Dismiss.class),
        MOVE_TWIN(MoveTwin.class),
        REMARK(Remark.class),
        SET_ASIDE(SetAside.class),
        BRING_BACK(BringBack.class),
        SET_PAUSED(SetPaused.class),
        SPLIT_PARTITION(SplitPartition.class),
        SET_HALTED(SetHalted.class),
        NOTE_BACKUP(NoteBackup.class),
        SET_PROTECTION(SetProtection::read),
        RETIRE_BATCH(RetireBatch.class),
        REVERSAL_VOTE(ReversalVote::read),
        ADD_PARTITION(AddPartition.class),
        CALL_OFF_PARTITION(CallOffPartition.class),
        SET_ISOLATED(SetIsolated.class),
        ROOM_STEP(RoomStep.class),
        CHANGE_GUARDS(ChangeGuards::read),
        FINALIZE_UPGRADE(FinalizeUpgrade.class),
        SET_REFERENCE(SetReference.class),
        WITH_REFERENCE(WithReference::read);

        @SuppressWarnings("ImmutableEnumChecker") // A static method has no state.
        private final Function<Decoder, Operation> reader;

        /** For an action that is stored as its components. */
        Kind(Class<? extends Operation> record) {
            this(in -> RecordCodec.read(record, in));
        }

        /** For one that has had several layouts, or holds another. It has its own {@link #writeFields}. */
        Kind(Function<Decoder, Operation> reader) {
            this.reader = reader;
        }
    }

    Kind kind();

    default void writeFields(Encoder out) {
        RecordCodec.write(this, out);
    }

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
