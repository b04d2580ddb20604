package kestrel.pipeline;

import kestrel.log.Log;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Disk;
import kestrel.protocol.Reason;
import kestrel.protocol.Stamp;
import kestrel.protocol.Words;

/** The figures of a process's disk and logs. */
public final class HostVitals {
    private HostVitals() {}

    public static void report(Host host, Disk disk, Vitals out) {
        out.add(Vital.DISK_USED_BYTES, host.diskBytes());
        out.add(Vital.DISK_BUDGET_BYTES, host.tuning().get(Setting.DISK_BUDGET_BYTES));
        out.add(Vital.DISK_FREE_BYTES, disk.freeBytes());
        out.add(Vital.DISK_RESERVE_BYTES, host.tuning().get(Setting.DISK_RESERVE_BYTES));
        long nowNanos = host.platform().nanos();
        for (Source source : host.sources()) {
            if (!source.isRetired()) {
                report(source, nowNanos, out);
            }
        }
    }

    /** Every refusal is listed, since Prometheus sees no rise in a series that has just appeared. */
    public static void reportDenials(Host host, Vitals out) {
        for (Reason reason : Reason.KNOWN) {
            long count = host.denials[reason.ordinal()];
            if (reason.retryable() || count > 0) {
                out.add(
                        reason.retryable() ? Vital.FUNDS_REFUSED_TOTAL : Vital.FUNDS_REJECTED_TOTAL,
                        Words.of(reason),
                        count);
            }
        }
    }

    private static void report(Source source, long nowNanos, Vitals out) {
        Store<?> store = source.store();
        String service = store.service();
        out.add(Vital.SERVICE_LIVE, service, source.isLive());
        out.add(Vital.SERVICE_WHOLE, service, store.isVerified());
        out.add(Vital.SERVICE_DISK_BYTES, service, store.diskBytes());
        Log log = store.log();
        if (log == null) {
            return;
        }
        if (source.watermark() > 0) {
            out.add(Vital.SERVICE_WATERMARK_SECONDS, service, Stamp.micros(source.watermark()));
        }
        out.add(Vital.SERVICE_LOG_END_BYTES, service, source.visible());
        out.add(Vital.SERVICE_SNAPSHOT_AGE_SECONDS, service, (nowNanos - store.schedule.takenAt()) / 1000);
        if (store.archiver != null) {
            store.archiver.report(log, out);
        }
    }
}
