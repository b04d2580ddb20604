package kestrel.pipeline.health;

/**
 * A figure that a process gives about itself. The name, in lower case, is the metric's; one that ends in {@code TOTAL}
 * only rises, and one in {@code SECONDS} is held as microseconds. Ordinals are sent, so new ones go last.
 */
public enum Vital {
    LIVE("", "Whether all that the process runs has caught up."),
    READY("", "Whether it is live and, for a gateway, reaches every funds leader."),
    UPTIME_SECONDS("", "Time since the process's loop started."),
    DISK_USED_BYTES("", "Logs and snapshots that the process holds."),
    DISK_BUDGET_BYTES("", "What the process may hold. New orders are refused at three quarters of it."),
    DISK_FREE_BYTES("", "Free space on the device."),
    DISK_RESERVE_BYTES("", "With less than this free, the process is passed over, or new orders are refused."),
    DISK_SHORT("", "Whether this process's disk is why new orders are refused."),
    FUNDS_LEADER("service", "Whether this member leads its partition."),
    FUNDS_REFUSED_TOTAL("reason", "Requests that it refused while leading, which may be sent again."),
    FUNDS_REJECTED_TOTAL("reason", "Requests that it rejected for good while leading."),
    SERVICE_LIVE("service", "Whether this copy has caught up."),
    SERVICE_WHOLE("service", "Whether this copy's log has been checked, and it could do without the others."),
    SERVICE_WATERMARK_SECONDS("service", "The funds time, since the Unix epoch, that this copy has reached."),
    SERVICE_LOG_END_BYTES("service", "The position at which the log ends."),
    SERVICE_DISK_BYTES("service", "The log and snapshots that this copy holds."),
    SERVICE_SNAPSHOT_AGE_SECONDS("service", "Time since a snapshot began, or was found needless, or the copy started."),
    SERVICE_REQUESTS_TOTAL("service", "Requests matched since the venue began. Twins count the same ones."),
    SERVICE_TRADES_TOTAL("service", "Trades made, or settled, since the venue began. Twins count the same ones."),
    SERVICE_OPEN_ORDERS("service", "Orders on the shard's books."),
    ARCHIVE_FAILING("service", "Whether the last attempt to archive a segment failed."),
    ARCHIVE_DAMAGED("service", "Whether part of the archive is damaged or missing."),
    ARCHIVE_WAITING_SEGMENTS("service", "Sealed segments that are not yet in the archive."),
    GATEWAY_CONNECTIONS("", "Connections in the binary protocol, those of the other doors included."),
    GATEWAY_REQUESTS_TOTAL("", "Requests forwarded to funds, resends included."),
    GATEWAY_UNREACHABLE_PARTITIONS("", "Funds partitions whose leader the gateway does not reach."),
    GATEWAY_UNREACHABLE_SHARDS("", "Shards of which the gateway reaches no twin."),
    /** Counts that are not cumulative. The label is the upper bound in microseconds, and is empty for the last. */
    GATEWAY_RESULT_BUCKET("le", "From forwarding a request to having its matching result, for a sample of requests."),
    GATEWAY_RESULT_SUM_SECONDS("", "The sum of those times."),
    /** These three are money, so only the console shows them. The label is the asset's id. */
    ASSET_HELD("asset", "Units in all accounts, free or locked."),
    ASSET_NET_DEPOSITS("asset", "Deposits minus withdrawals, in units."),
    ASSET_FEES("asset", "Units in the venue's own account."),

    SICK("cause", "Whether the process is passed over, for this cause, while others can serve."),
    PAIR_PAUSED_UNTIL_SECONDS("pair", "For a pair that its breaker has paused: when that ends, since the Unix epoch."),
    BACKUP_AGE_SECONDS(
            "", "Time since the latest backup in this process's archive began. With none, since the Unix epoch."),
    BACKUP_INTERVAL_SECONDS("", "The time that should pass between backups."),
    STANDBY_LAG_SECONDS("", "The age of the oldest commit that the standby site has not confirmed."),
    STANDBY_ATTACHED("", "Whether transfers, freezes and revocations wait for the standby site."),
    STANDBY_READY("", "Whether the standby site could be promoted, and trade."),
    WITNESS_REACHED("", "Whether this funds member can read the two sites' witness."),
    SITE_LIVE("", "Whether this funds member's site runs the venue, and is neither a standby nor superseded."),
    PAYOUT_LOG_REACHED("", "Whether this funds leader can record withdrawals in the venue's witness."),
    FUNDS_ELECTIONS_TOTAL("service", "Elections in this member's group at this site, hand-overs included.");

    private final String label;
    private final String help;

    Vital(String label, String help) {
        this.label = label;
        this.help = help;
    }

    /** What tells its readings apart, or empty if a process has only one. */
    public String label() {
        return label;
    }

    public String help() {
        return help;
    }

    public boolean isMoney() {
        return label.equals("asset");
    }
}
