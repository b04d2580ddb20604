package kestrel.gateway;

import java.util.List;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.MissedFill;
import kestrel.protocol.client.ReportWriter;

/** Where an API takes one subscription's reports. It may close the subscription from any of these calls. */
interface ReportSink {
    /** What the result is given up to {@link #endEntry} is all that this entry of the shard's log has for the subscription. */
    ReportWriter startEntry(int shard, long positionAfter, int chainAfter, long stamp);

    void endEntry();

    /** In place of {@link #endEntry}: the entry is sent with {@link #sendHeld}, or ahead of anything else. */
    void holdEntry();

    void sendHeld();

    /** In place of {@link #endEntry}: the entry will come again, whole. */
    void dropEntry();

    /** See {@link kestrel.protocol.client.ClientMessage.Subscribe}. */
    int copyCost();

    /** Whether old reports should wait. Live ones never do. */
    boolean isCongested();

    /** A shard's position in the cursor has been set, or has jumped a gap. */
    void onStarted();

    void onExpired(int shard);

    /** The cursor names entries that the log has never had. */
    void onAheadOfLog(int shard);

    /** Of the shard's entries after one stamp and up to another, only the fills will come. */
    void onGap(int shard, long afterStamp, long toStamp);

    void onMissed(int shard, long stamp, List<MissedFill> fills);

    /** An entry of the transfer lane, which is not to be told before the venue's version. */
    void onNotices(GatewayMessage.Notices notices, long venueVersion);

    void onLedgerUnavailable();

    void onSynced(long id);
}
