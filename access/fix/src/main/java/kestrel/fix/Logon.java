package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import kestrel.apis.Login;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.Framer;
import kestrel.fix.wire.InvalidField;
import kestrel.fix.wire.Kestrel;
import kestrel.fix.wire.Validator;
import kestrel.protocol.Key;
import kestrel.protocol.TextIds;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.AccountCall;

/**
 * What a client asked for as it logged on. A session is named by its key and its two CompIDs.
 *
 * @param sentMicros its SendingTime, by the client's clock
 * @param nextExpected the client's NextExpectedMsgSeqNum, or zero
 * @param cancelGrace zero unless orders are to be cancelled on disconnect
 */
record Logon(
        Login login,
        String firm,
        String venue,
        long seq,
        long sentMicros,
        boolean reset,
        long nextExpected,
        int heartbeatSeconds,
        Accounts accounts,
        Duration cancelGrace) {
    static final long MAX_SEQ = Long.MAX_VALUE / 2;
    static final long MAX_SKEW_MICROS = 120_000_000;

    private static final int MAX_HEARTBEAT_SECONDS = 3600;
    private static final Pattern RANGE = Pattern.compile("(\\d{1,19})(?:-(\\d{1,19})(?:%(\\d{1,9})=(\\d{1,9}))?)?");

    /** Its message is the Logout's text. */
    static final class Refused extends RuntimeException {
        private static final long serialVersionUID = 1;

        Refused(String why) {
            super(why, null, false, false);
        }
    }

    static Logon read(Fields message, Login login, long nowMicros) {
        Validator.check(message);
        String firm = message.text(FIX44Tags.SenderCompID);
        String venue = message.text(FIX44Tags.TargetCompID);
        if (!venue.equals(Kestrel.TRADING_COMP_ID) && !venue.equals(Kestrel.DROP_COPY_COMP_ID)) {
            throw new Refused("TargetCompID must be " + Kestrel.TRADING_COMP_ID + " or " + Kestrel.DROP_COPY_COMP_ID);
        }
        message.choice(FIX44Tags.EncryptMethod, "0");
        if (message.flag(FIX44Tags.TestMessageIndicator)) {
            throw new Refused("TestMessageIndicator must be N: the venue acts on every order");
        }
        for (int index = 0; index < message.count(); index++) {
            if (Kestrel.isMisplaced(message.tagAt(index), message.type())) {
                throw new Refused("tag " + message.tagAt(index) + " has no effect on a Logon");
            }
        }
        if (message.has(FIX44Tags.MaxMessageSize)) {
            message.number(FIX44Tags.MaxMessageSize, Framer.MAX_BODY_BYTES, Long.MAX_VALUE);
        }
        boolean reset = message.flag(FIX44Tags.ResetSeqNumFlag);
        long graceMillis = message.has(Kestrel.CANCEL_ON_DISCONNECT)
                ? message.number(
                        Kestrel.CANCEL_ON_DISCONNECT, AccountCall.Timer.MIN_MILLIS, AccountCall.Timer.MAX_MILLIS)
                : 0;
        Logon logon = new Logon(
                login,
                firm,
                venue,
                message.number(FIX44Tags.MsgSeqNum, 1, reset ? 1 : MAX_SEQ),
                message.micros(FIX44Tags.SendingTime),
                reset,
                message.has(FIX44Tags.NextExpectedMsgSeqNum)
                        ? message.number(FIX44Tags.NextExpectedMsgSeqNum, 1, MAX_SEQ)
                        : 0,
                (int) message.number(FIX44Tags.HeartBtInt, 1, MAX_HEARTBEAT_SECONDS),
                accounts(message, login.key()),
                Duration.ofMillis(graceMillis));
        if (Math.abs(nowMicros - logon.sentMicros) > MAX_SKEW_MICROS) {
            throw new InvalidField(FIX44Tags.SendingTime, InvalidField.Fault.TIME);
        }
        if (graceMillis != 0 && logon.isDropCopy()) {
            throw new Refused("forbidden: a read-only session cannot cancel on disconnect");
        }
        return logon;
    }

    boolean hasTermsOf(Logon other) {
        return heartbeatSeconds == other.heartbeatSeconds
                && accounts.hasSameMembers(other.accounts)
                && cancelGrace.equals(other.cancelGrace);
    }

    /** Silence for this long gets a TestRequest, and for twice as long a Logout. */
    long allowanceNanos() {
        return heartbeatSeconds * 1_200_000_000L + 200_000_000;
    }

    /** A key that cannot trade has no orders of its own to hear about, so it always gets the copy. */
    boolean isDropCopy() {
        return venue.equals(Kestrel.DROP_COPY_COMP_ID) || !login.key().access().includes(Key.Access.TRADE);
    }

    /** Names the session's store, its session in funds and its timers. */
    long name() {
        return TextIds.hash(firm + '\u0001' + venue);
    }

    /** The account meant where a message names none, or zero if there are several. */
    long onlyAccount() {
        Accounts.Slice first = accounts.slices().getFirst();
        return accounts.slices().size() == 1 && first.first() == first.last() ? first.first() : 0;
    }

    private static Accounts accounts(Fields message, Key key) {
        if (!message.has(Kestrel.ACCOUNTS)) {
            return Accounts.range(key.firstAccount(), key.lastAccount());
        }
        Accounts accounts = Accounts.none();
        for (String part : message.text(Kestrel.ACCOUNTS).split(",", -1)) {
            var range = RANGE.matcher(part);
            long first = range.matches() ? Fields.parse(range.group(1)) : -1;
            long last = first < 0 || range.group(2) == null ? first : Fields.parse(range.group(2));
            int modulus = first < 0 || range.group(3) == null ? 1 : Integer.parseInt(range.group(3));
            int residue = first < 0 || range.group(4) == null ? 0 : Integer.parseInt(range.group(4));
            if (first < 0 || last < first || residue >= modulus) {
                throw new InvalidField(Kestrel.ACCOUNTS, InvalidField.Fault.FORMAT);
            }
            if (first < key.firstAccount() || last > key.lastAccount()) {
                throw new Refused("forbidden: the key does not cover accounts " + part);
            }
            accounts = accounts.plus(new Accounts(List.of(new Accounts.Slice(first, last, modulus, residue))));
        }
        if (accounts.moduli().size() > Accounts.MAX_MODULI) {
            throw new Refused(
                    "tag " + Kestrel.ACCOUNTS + " may have at most " + Accounts.MAX_MODULI + " different moduli");
        }
        return accounts;
    }
}
