package kestrel.gateway;

import kestrel.protocol.LaneRecord;
import kestrel.protocol.ResultReader;

/** Where a door takes one subscription's reports. It may close the subscription from any of these calls. */
interface ReportSink {
    /** The records up to {@link #endEntry} are all that this entry of the shard's log has for the subscription. */
    void startEntry(int shard, long positionAfter, int chainAfter);

    void forRequester(LaneRecord kind, ResultReader result);

    void forMaker(LaneRecord kind, ResultReader result);

    void endEntry();

    /** Whether old reports should wait. Live ones never do. */
    boolean isCongested();

    /** A shard that had no position in the cursor has one now. */
    void onStarted();

    void onExpired(int shard);

    void onSynced(long id);
}
