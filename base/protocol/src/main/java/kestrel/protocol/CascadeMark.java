package kestrel.protocol;

/**
 * A record in a shard's log that brackets the stops which one request has triggered: one goes before them, and one
 * after, perhaps in a later entry. Funds counts the request as unanswered in between, so that a read waits for their
 * trades.
 *
 * @param account whose request it was
 * @param pairSeq that request's
 * @param lastPairSeq the pair's at the cascade's end, and zero at its start
 */
public record CascadeMark(long account, int pair, long pairSeq, long lastPairSeq) {
    public boolean isEnd() {
        return lastPairSeq != 0;
    }

    public CascadeMark endingAt(long last) {
        return new CascadeMark(account, pair, pairSeq, last);
    }

    public Encoder write(Encoder out) {
        return out.varint(account).varint(pair).varint(pairSeq).varint(lastPairSeq);
    }

    public static CascadeMark read(Decoder in) {
        return new CascadeMark(in.varint(), in.count(), in.varint(), in.varint());
    }
}
