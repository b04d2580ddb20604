package kestrel.protocol;

import static kestrel.protocol.VarintWindow.READ_BYTES;
import static kestrel.protocol.VarintWindow.after;

/**
 * The fast path for reading a shard's log: a request that has no options but its names, and touches no order but its
 * own, with its one or two events. Nine in ten are like that. Only its head is decoded. The rest is found by counting
 * where varints end, and can be copied to a client's frame as it is.
 *
 * <p>The kinds of request and the lengths of their numbers are as good as random, so nothing here branches on them.
 */
public final class PlainResult {
    /** A longer one carries flags. */
    private static final int MAX_PAIR_BYTES = 4;

    private static final int DONE = LaneRecord.DONE.firstByte();
    private static final int OF_TARGET = Subject.TARGET.ordinal() << ResultWriter.SUBJECT_SHIFT;

    /** A bit for the first byte, over four, of each event that concerns only the requester's own order. */
    private static final long OWN_EVENTS = 1L << (LaneRecord.RESTING.firstByte() >> 2)
            | 1L << (DONE >> 2)
            | 1L << ((DONE | ResultWriter.SELL) >> 2)
            | 1L << ((DONE | OF_TARGET) >> 2)
            | 1L << ((DONE | OF_TARGET | ResultWriter.SELL) >> 2);

    public long account;
    public long clientOrderId;

    private final Decoder longVarint = new Decoder();
    private final NamedResult named = new NamedResult();
    private boolean isNamed;
    private int firstByte;
    private int session;
    private long number;
    private byte[] bytes = {};

    /** From the pair to the pair sequence number. */
    private int termsAt;

    private int pairBytes;

    private int eventAt;
    private int eventEnd;
    private int secondEventAt;
    private int secondEventEnd;

    PlainResult() {}

    /** Takes the next request and its events if they are plain. Otherwise it changes neither the entry nor the codec. */
    boolean read(Decoder entry, RequestCodec codec) {
        byte[] source = entry.array();
        int start = entry.offset();
        if (start > source.length - READ_BYTES || !RequestCodec.startsRequest(source[start])) {
            return false;
        }
        int first = source[start] & 0xFF;
        int hasAccount = isZero(first & RequestCodec.SAME_ACCOUNT);
        int hasNumber = isZero(first & RequestCodec.NEXT_NUMBER);
        int action = (first & RequestCodec.ACTION_MASK) - 1;
        int isPriced = 1 - isZero(action ^ Action.CANCEL.ordinal());

        // The lowest bit is always the last byte of what has been passed, which at first is the request's first byte.
        long ends = VarintWindow.ends(source, start) | 1;
        ends &= ends - hasAccount;
        int sessionAt = after(ends);
        ends &= ends - hasNumber;
        int numberAt = after(ends);
        ends &= ends - hasNumber;
        int idAt = after(ends);
        ends &= ends - 1;
        int pairAt = after(ends);
        ends &= ends - 1;
        int pairEnd = after(ends);
        int hasTarget = 1 - isZero(action ^ Action.NEW.ordinal());
        int hasMaxSpend = isPriced & ~isZero(first & RequestCodec.MARKET);
        isNamed = pairEnd - pairAt > MAX_PAIR_BYTES;
        int end;
        if (!isNamed) {
            ends &= ends - hasTarget;
            ends &= ends - hasMaxSpend;
            end = findEvents(entry, ends, isPriced);
        } else if (pairEnd <= Math.min(VarintWindow.BYTES, entry.remaining())) {
            long flags = varint(source, start + pairAt, pairEnd - pairAt) >>> Integer.SIZE;
            int terms = hasTarget + hasMaxSpend + 3 * isPriced;
            end = named.read(source, start + pairEnd, start + entry.remaining(), flags, terms) - start;
        } else {
            return false;
        }
        if (end < 0) {
            return false;
        }
        // What is absent reads as zero.
        account = varint(source, start + 1, sessionAt - 1) | (codec.account & (hasAccount - 1L));
        session = (int) varint(source, start + sessionAt, numberAt - sessionAt) | (codec.session & (hasNumber - 1));
        number = codec.number + Decoder.unzigzag(varint(source, start + numberAt, idAt - numberAt)) + 1 - hasNumber;
        clientOrderId = codec.clientOrderId + Decoder.unzigzag(varint(source, start + idAt, pairAt - idAt));
        codec.remember(account, session, number, clientOrderId);
        firstByte = first;
        bytes = source;
        termsAt = start + pairAt;
        pairBytes = pairEnd - pairAt;
        entry.skip(end);
        return true;
    }

    /** For a request without flags. Returns how far from its start its last event ends, or a negative number. */
    private int findEvents(Decoder entry, long endsFromPrice, int isPriced) {
        byte[] source = entry.array();
        int start = entry.offset();
        long ends = endsFromPrice;
        // The price, the quantity, the lock and the pair sequence number.
        ends &= ends - isPriced;
        ends &= ends - isPriced;
        ends &= ends - isPriced;
        ends &= ends - 1;

        // An event is its first byte, a quantity or an outcome, and what it releases.
        int event = after(ends);
        ends &= ends - 1;
        ends &= ends - 1;
        int released = after(ends);
        ends &= ends - 1;
        int second = after(ends);
        int hasSecond = isOwnEvent(source[start + second]) & (second - entry.remaining()) >>> (Integer.SIZE - 1);
        ends &= ends - hasSecond;
        ends &= ends - hasSecond;
        int secondReleased = after(ends);
        ends &= ends - hasSecond;
        int end = after(ends);
        eventAt = start + event;
        eventEnd = start + released;
        secondEventAt = start + second;
        secondEventEnd = start + secondReleased;
        boolean isOther = end > Math.min(VarintWindow.BYTES, entry.remaining())
                || isOwnEvent(source[start + event]) == 0
                || (end < entry.remaining() && !RequestCodec.startsRequest(source[start + end]));
        return isOther ? -1 : end;
    }

    public int pair() {
        return (int) varint(bytes, termsAt, pairBytes);
    }

    /**
     * Writes the request as the next of another run, then its pair sequence number, and then its events without what they
     * release. Each event starts with the given first byte for its kind, plus its side and subject.
     */
    public void copyTo(RequestCodec codec, int restingByte, int doneByte, Encoder out) {
        int at = out.reserve(RequestCodec.MAX_HEAD_BYTES + READ_BYTES);
        byte[] to = out.array();
        at = codec.writeHead(firstByte, account, session, number, clientOrderId, to, at);
        int resting = restingByte | (firstByte & RequestCodec.SELL) * (ResultWriter.SELL / RequestCodec.SELL);
        if (isNamed) {
            out.rewind(at);
            named.copyTo(bytes, termsAt, resting, doneByte, out);
            return;
        }
        System.arraycopy(bytes, termsAt, to, at, eventEnd - termsAt);
        to[at + eventAt - termsAt] = renamed(bytes[eventAt], resting, doneByte);
        at += eventEnd - termsAt;
        System.arraycopy(bytes, secondEventAt, to, at, Encoder.MAX_VARINT_BYTES + 1);
        to[at] = renamed(bytes[secondEventAt], resting, doneByte);
        out.rewind(at + secondEventEnd - secondEventAt);
    }

    static byte renamed(int event, int restingByte, int doneByte) {
        int restingMask = -isZero(event ^ LaneRecord.RESTING.firstByte());
        return (byte) ((restingByte & restingMask) | (((event ^ DONE) | doneByte) & ~restingMask));
    }

    static int isOwnEvent(byte firstByte) {
        return (int) (OWN_EVENTS >>> ((firstByte & 0xFF) >> 2)) & isZero(firstByte & RequestCodec.ACTION_MASK);
    }

    /** One or zero. */
    private static int isZero(int value) {
        return ~(value | -value) >>> (Integer.SIZE - 1);
    }

    private long varint(byte[] source, int at, int length) {
        return VarintWindow.varint(source, at, length, longVarint);
    }
}
