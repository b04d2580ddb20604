package kestrel.protocol;

import static kestrel.protocol.Bytes.putVarint;
import static kestrel.protocol.Bytes.putWideVarint;
import static kestrel.protocol.Encoder.zigzag;

import org.jspecify.annotations.Nullable;

/**
 * The bytes of a run of requests, each written as differences from the one before. Reset it where a run starts.
 *
 * <p>A request's first byte holds, from the low bit: action + 1 (2 bits), side, time in force (2), market, same
 * account, and next number of the same session. A first byte whose low two bits are zero is left to other records.
 *
 * <p>Anything unusual is flagged above the 32 bits of the pair's varint, so a plain request spends no byte on it. The actions after a replace
 * are written as cancels with such a flag. One flag says that a block of
 * {@link Fields} ends the request, and any field that is added goes there.
 */
public final class RequestCodec {
    private static final Action[] ACTIONS = Action.values();
    private static final TimeInForce[] TIFS = TimeInForce.values();
    /** The first byte and ten numbers. */
    private static final int MAX_USUAL_BYTES = 1 + 10 * Encoder.MAX_VARINT_BYTES;

    /** The first byte, the account, the session, the number and the id. */
    static final int MAX_HEAD_BYTES = 1 + 4 * Encoder.MAX_VARINT_BYTES;

    static final int ACTION_MASK = 3;
    static final int SELL = 1 << 2;
    private static final int TIF_SHIFT = 3;
    static final int MARKET = 1 << 5;
    static final int SAME_ACCOUNT = 1 << 6;
    static final int NEXT_NUMBER = 1 << 7;

    private static final Removal[] REMOVALS = Removal.values();
    private static final long MASS_CANCEL = 1 << OptionValues.OWN_FLAG_BITS;
    private static final long REMOVE = MASS_CANCEL << 1;
    private static final long EXPIRES_BY_TIMER = MASS_CANCEL << 2;
    private static final long RESENT = MASS_CANCEL << 3;
    private static final long FIRST_SENT = MASS_CANCEL << 4;
    static final long FIELDS = MASS_CANCEL << 10;
    private static final long QUOTE = MASS_CANCEL << 11;
    private static final long PROTECT = MASS_CANCEL << 12;

    private final boolean accepted;

    /** Only a slice has requests in that form. */
    private final @Nullable ShortNames shortNames;

    // Of the request before.
    long account;
    long clientOrderId;
    int session;
    long number;

    /** Whether the request before had a label. The next is then likely to have hashed ids and flags, which are long numbers. */
    private boolean expectsWide;

    /** Since the reset. A run of plain requests need not wait for {@link #shortNames} to come into the processor's cache. */
    private boolean hasHadNames;

    private RequestCodec(boolean accepted, @Nullable ShortNames shortNames) {
        this.accepted = accepted;
        this.shortNames = shortNames;
    }

    /** For requests as clients send them. */
    public static RequestCodec forSent() {
        return new RequestCodec(false, null);
    }

    /** For requests that funds has accepted, which also have a session and a lock. */
    public static RequestCodec forAccepted() {
        return new RequestCodec(true, null);
    }

    /** As {@link #forAccepted}, but it writes {@link ShortNames} where they fit, and reads either form. */
    static RequestCodec withShortNames() {
        return new RequestCodec(true, new ShortNames());
    }

    public static boolean startsRequest(int firstByte) {
        return (firstByte & ACTION_MASK) != 0;
    }

    public void reset() {
        account = 0;
        clientOrderId = 0;
        session = 0;
        number = 0;
        if (hasHadNames && shortNames != null) {
            shortNames.reset();
        }
        hasHadNames = false;
    }

    public void write(Request request, Encoder out) {
        ShortNames names = !request.isPlain() && shortNames != null && ShortNames.fits(request) ? shortNames : null;
        boolean unusual = names == null && (!request.isPlain() || request.action.ordinal() > Action.REPLACE.ordinal());
        Fields fields = unusual ? fieldsOf(request) : Fields.NONE;
        int at = out.reserve(MAX_USUAL_BYTES);
        byte[] bytes = out.array();
        int kind = ((request.isPriced() ? request.action : Action.CANCEL).ordinal() + 1)
                | (request.side == Side.SELL ? SELL : 0)
                | request.tif.ordinal() << TIF_SHIFT
                | (request.market ? MARKET : 0);
        at = writeHead(kind, request.account, request.session, request.number, request.clientOrderId, bytes, at);
        int pair = names == null ? request.pair : ShortNames.pairAndFlags(request);
        at = putWideVarint(
                bytes, at, Integer.toUnsignedLong(pair) | (unusual ? flagsOf(request, fields) << Integer.SIZE : 0));
        if (request.action != Action.NEW) {
            at = putWideVarint(bytes, at, zigzag(request.clientOrderId - request.target));
        }
        if (request.isPriced()) {
            at = putVarint(bytes, putVarint(bytes, at, request.price), request.quantity);
            if (request.market) {
                at = putVarint(bytes, at, request.maxSpend);
            }
            if (accepted) {
                at = putVarint(bytes, at, request.locked);
            }
        }
        out.rewind(at);
        if (unusual) {
            writeUnusual(request, fields, out);
        } else if (names != null) {
            hasHadNames = true;
            names.write(request, out);
        }
    }

    /** The part that depends on the request before. Returns the offset after it. */
    int writeHead(int firstByte, long newAccount, int newSession, long newNumber, long id, byte[] bytes, int offset) {
        boolean sameAccount = newAccount == account;
        boolean nextNumber = newNumber == number + 1 && (!accepted || newSession == session);
        int at = offset;
        bytes[at++] = (byte) ((firstByte & ~(SAME_ACCOUNT | NEXT_NUMBER))
                | (sameAccount ? SAME_ACCOUNT : 0)
                | (nextNumber ? NEXT_NUMBER : 0));
        if (!sameAccount) {
            at = putVarint(bytes, at, newAccount);
        }
        if (!nextNumber) {
            if (accepted) {
                at = putVarint(bytes, at, newSession);
            }
            at = putVarint(bytes, at, zigzag(newNumber - number));
        }
        at = putWideVarint(bytes, at, zigzag(id - clientOrderId));
        remember(newAccount, newSession, newNumber, id);
        return at;
    }

    /** Reads the rest of a request whose first byte the caller has taken. The values are not validated. */
    public void read(int firstByte, Decoder in, Request request) {
        if (!startsRequest(firstByte)) {
            throw new MalformedException("unknown action");
        }
        request.action = ACTIONS[(firstByte & ACTION_MASK) - 1];
        request.side = (firstByte & SELL) != 0 ? Side.SELL : Side.BUY;
        request.tif = TIFS[(firstByte >> TIF_SHIFT) & 3];
        request.market = (firstByte & MARKET) != 0;
        request.account = (firstByte & SAME_ACCOUNT) != 0 ? account : in.varint();
        boolean nextNumber = (firstByte & NEXT_NUMBER) != 0;
        request.session = accepted && !nextNumber ? in.count() : session;
        request.number = number + (nextNumber ? 1 : in.signed());
        request.clientOrderId = clientOrderId + Decoder.unzigzag(readLikelyWide(in));
        long pairAndFlags = readLikelyWide(in);
        request.pair = (int) pairAndFlags;
        request.target =
                request.action == Action.NEW ? 0 : request.clientOrderId - Decoder.unzigzag(readLikelyWide(in));
        boolean priced = request.action != Action.CANCEL;
        request.price = priced ? in.varint() : 0;
        request.quantity = priced ? in.varint() : 0;
        request.maxSpend = priced && request.market ? in.varint() : 0;
        request.locked = priced && accepted ? in.varint() : 0;
        if (ShortNames.isShort(pairAndFlags) && shortNames != null) {
            hasHadNames = true;
            shortNames.read((int) pairAndFlags, in, request);
        } else if (pairAndFlags >>> Integer.SIZE == 0) {
            request.flags = 0;
        } else {
            readUnusual(pairAndFlags >>> Integer.SIZE, in, request);
        }
        expectsWide = request.has(OptionValues.LABEL);
        remember(request);
    }

    private long readLikelyWide(Decoder in) {
        return expectsWide ? in.wideVarint() : in.varint();
    }

    private long flagsOf(Request request, Fields fields) {
        return (request.flags & OptionValues.OWN_FLAGS)
                | (request.action == Action.MASS_CANCEL ? MASS_CANCEL : 0)
                | (request.action == Action.REMOVE ? REMOVE : 0)
                | (request.action == Action.QUOTE ? QUOTE : 0)
                | (request.action == Action.PROTECT ? PROTECT : 0)
                | (accepted && request.expiresByTimer && request.expiresAt() != 0 ? EXPIRES_BY_TIMER : 0)
                | (mayBeCopy(request) && request.resent ? RESENT : 0)
                | (isDated(request) ? FIRST_SENT : 0)
                | (hasBlock(request, fields) ? FIELDS : 0);
    }

    private boolean mayBeCopy(Request request) {
        return !accepted && request.once() && request.action != Action.CANCEL;
    }

    private boolean isDated(Request request) {
        return mayBeCopy(request) && request.firstSentMicros != 0;
    }

    private boolean hasBlock(Request request, Fields fields) {
        return fixFlagsOf(request) != 0 || !fields.isEmpty();
    }

    private int fixFlagsOf(Request request) {
        return request.flags & (accepted ? OptionValues.TARGET_NAME : OptionValues.OF_FIX | OptionValues.BY_NAME);
    }

    private Fields fieldsOf(Request request) {
        Fields all = request.fields();
        return accepted && !all.isEmpty() ? OrderField.logged(all) : all;
    }

    private void writeUnusual(Request request, Fields fields, Encoder out) {
        OptionValues.writeOwn(request, out);
        if (isDated(request)) {
            out.varint(request.firstSentMicros);
        }
        if (request.action == Action.REMOVE) {
            out.code(request.removal).varint(request.quantity);
        } else if (request.action == Action.PROTECT) {
            out.varint(request.quantity);
        } else if (request.action == Action.QUOTE && accepted) {
            out.varint(request.locked);
        }
        if (hasBlock(request, fields)) {
            OptionValues.writeBlock(request, fixFlagsOf(request), fields, out);
        }
    }

    private void readUnusual(long flags, Decoder in, Request request) {
        int optionFlags = (int) (flags & (MASS_CANCEL - 1));
        OptionValues.readOwn(optionFlags, in, request);
        request.resent = !accepted && (flags & RESENT) != 0;
        request.firstSentMicros = !accepted && (flags & FIRST_SENT) != 0 ? in.varint() : 0;
        long kind = (flags - optionFlags) & ~(accepted ? FIELDS : FIELDS | RESENT | FIRST_SENT);
        request.expiresByTimer = accepted && kind == EXPIRES_BY_TIMER;
        if (kind != 0 && !request.expiresByTimer) {
            readOtherAction(kind, in, request);
        }
        if ((flags & FIELDS) != 0) {
            // What a client sends is judged by funds, which can reject the one request and keep the connection.
            Fields rest = OptionValues.readBlock(in, request);
            request.withFields(accepted ? OrderField.known(rest, in) : rest);
        }
    }

    private void readOtherAction(long kind, Decoder in, Request request) {
        if (request.action != Action.CANCEL
                || (kind != QUOTE && kind != PROTECT && kind != (accepted ? REMOVE : MASS_CANCEL))) {
            throw new MalformedException("a request has flags that do not apply");
        }
        if (kind == QUOTE) {
            request.action = Action.QUOTE;
            request.locked = accepted ? in.varint() : 0;
        } else if (kind == PROTECT) {
            request.action = Action.PROTECT;
            request.quantity = in.varint();
        } else if (kind == MASS_CANCEL) {
            request.action = Action.MASS_CANCEL;
        } else {
            request.action = Action.REMOVE;
            request.removal = in.openCode(REMOVALS);
            request.quantity = in.varint();
        }
    }

    void remember(Request request) {
        remember(request.account, request.session, request.number, request.clientOrderId);
    }

    void remember(long newAccount, int newSession, long newNumber, long id) {
        account = newAccount;
        clientOrderId = id;
        session = accepted ? newSession : 0;
        number = newNumber;
    }
}
