package kestrel.fix.wire;

import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A message beyond the limits, which has been passed over. Every resend would bring it again, so its number is used up. */
public final class Oversized extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final Pattern SEQ = Pattern.compile("\u000134=(\\d{1,18})\u0001");

    /** Its MsgSeqNum, or zero if it shows none. */
    public final long seq;

    Oversized(String limit, byte[] bytes, int from, int to) {
        super(limit, null, false, false);
        Matcher field = SEQ.matcher(new String(bytes, from, to - from, StandardCharsets.ISO_8859_1));
        seq = field.find() ? Long.parseLong(field.group(1)) : 0;
    }
}
