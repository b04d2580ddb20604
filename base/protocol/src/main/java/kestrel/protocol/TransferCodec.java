package kestrel.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Writes or reads the transfers of one slice or ledger entry. Two flags in a record's first byte say whether a reference
 * follows, or is that of the transfer before. Releases before 0.3.0 set neither. A third says that a byte of further flags
 * comes next, two of which say the same of the key's id. Two more say whether the transfer's id follows, or is the next after that of the
 * transfer before. Only the rules of 0.7.0 set any of those.
 */
public final class TransferCodec {
    private static final int NEW_REFERENCE = 1 << 5;
    private static final int SAME_REFERENCE = 1 << 6;
    private static final int FURTHER_FLAGS = 1 << 7;

    private static final int NEW_KEY = 1;
    private static final int SAME_KEY = 1 << 1;
    private static final int NEW_ID = 1 << 2;
    private static final int NEXT_ID = 1 << 3;
    private static final int AWAITS_WITNESS = 1 << 4;
    private static final int REBOOKED = 1 << 5;

    private final RepeatedText references = new RepeatedText(NEW_REFERENCE, SAME_REFERENCE);
    private final RepeatedText keys = new RepeatedText(NEW_KEY, SAME_KEY);
    private @Nullable TransferId nextId;

    public void reset() {
        references.last = "";
        keys.last = "";
        nextId = null;
    }

    public void write(int kindByte, Transfer transfer, Encoder out) {
        TransferId id = transfer.id;
        int further = keys.flag(transfer.keyId)
                | (id == null ? 0 : id.equals(nextId) ? NEXT_ID : NEW_ID)
                | (transfer.awaitsWitness ? AWAITS_WITNESS : 0)
                | (transfer.rebooked ? REBOOKED : 0);
        out.u8(kindByte | references.flag(transfer.reference) | (further == 0 ? 0 : FURTHER_FLAGS));
        out.varint(transfer.account).varint(transfer.asset).signed(transfer.units);
        references.write(transfer.reference, out);
        if (further != 0) {
            keys.write(transfer.keyId, out.u8(further));
        }
        if (id != null && (further & NEW_ID) != 0) {
            id.write(out);
        }
        nextId = id == null ? null : id.next();
    }

    public void read(int firstByte, Decoder in, Transfer into) {
        into.set(in.varint(), in.count(), in.signed());
        into.reference = references.read(firstByte, in);
        int further = (firstByte & FURTHER_FLAGS) == 0 ? 0 : in.u8();
        into.keyId = keys.read(further, in);
        TransferId id = (further & NEW_ID) != 0 ? TransferId.read(in) : (further & NEXT_ID) != 0 ? nextId : null;
        into.id = id;
        into.awaitsWitness = (further & AWAITS_WITNESS) != 0;
        into.rebooked = (further & REBOOKED) != 0;
        nextId = id == null ? null : id.next();
    }

    /** A text that is stored once for a run of transfers that share it. An empty one has neither flag. */
    private static final class RepeatedText {
        private final int newFlag;
        private final int sameFlag;
        private String last = "";

        RepeatedText(int newFlag, int sameFlag) {
            this.newFlag = newFlag;
            this.sameFlag = sameFlag;
        }

        int flag(String text) {
            return text.isEmpty() ? 0 : text.equals(last) ? sameFlag : newFlag;
        }

        void write(String text, Encoder out) {
            if (flag(text) == newFlag) {
                out.text(text);
                last = text;
            }
        }

        String read(int flags, Decoder in) {
            if ((flags & newFlag) != 0) {
                last = in.text();
            }
            return (flags & (newFlag | sameFlag)) == 0 ? "" : last;
        }
    }
}
