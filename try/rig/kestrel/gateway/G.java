package kestrel.gateway;
import java.util.*; import java.util.function.*; import java.lang.reflect.*;
import kestrel.protocol.*; import kestrel.protocol.client.*; import kestrel.protocol.client.*;
public class G implements LongSupplier, Backend.ShardStream {
    final List<byte[]> entries = new ArrayList<>(); final Decoder in = new Decoder(); int at; long pos, bytes; final Tail tail = new Tail(41, 256 << 20, 1_000_000_000L);
    final Feed feed = new Feed(0, this, tail); final EntryRouter router; final java.util.zip.CRC32C crc = new java.util.zip.CRC32C();
    final java.lang.management.ThreadMXBean T = java.lang.management.ManagementFactory.getThreadMXBean(); static final long[] junk = new long[8 << 20];
    public G(String mode) {
        var r = new kestrel.matching.R("crash660000"); r.keeps = true; for (int i = 0; i < 4; i++) r.getAsLong();
        for (byte[] e : r.kept) entries.add(Arrays.copyOf(e, e.length + 128));
        var index = new SubscriptionIndex(); var all = new LinkedHashSet<Subscription>(); var fan = new FanOut();
        for (int i = 0; i < 2; i++) { var s = new Subscription(Accounts.range(1 + i * 1000000L, i == 0 ? 500000 : 1500000), new ReportCursor(40), false, new Sink(), fan); s.feeds[0] = feed; all.add(s); index.add(s); }
        var s = new Subscription(Accounts.range(3000000, 3000001), new ReportCursor(40), false, new Sink(), fan); s.feeds[0] = feed; all.add(s); index.add(s);
        router = new EntryRouter(index, all, new Stopwatch(), System::nanoTime);
    }
    long now;
    public long getAsLong() { for (int i = 0; i < junk.length; i += 8) junk[i]++; tail.trim(now += 200_000_000); long t = T.getCurrentThreadCpuTime(); at = 0;
        for (Decoder e; (e = feed.next()) != null; ) router.route(feed, e);
        return (T.getCurrentThreadCpuTime() - t) * 10 / (4 * 33000); }
    public Decoder next() { if (at == entries.size()) return null; byte[] e = entries.get(at++); pos += e.length; return in.wrap(e, 0, e.length - 128); }
    public boolean isOpen() { return true; } public boolean isReachable() { return true; } public boolean isExpired() { return false; } public long waitingBytes() { return 0; }
    public long position() { return pos; } public int chain() { return 0; } public long watermark() { return 0; } public void close() {}
    public String toString() { return Long.toHexString(crc.getValue()); }
    class Sink implements ReportSink { final ReportWriter w = new ReportWriter(); final Encoder f = new Encoder();
        public ReportWriter startEntry(int s, long p, int c, long st) { w.start(s, p, c, st, f); return w; } public void endEntry() { crc.update(f.array(), 0, f.size()); }
        public void holdEntry() {} public void sendHeld() {} public void dropEntry() {} public int copyCost() { return 1; } public boolean isCongested() { return false; } public void onStarted() {} public void onExpired(int s) {} public void onAheadOfLog(int s) {}
        public void onGap(int s, long a, long b) {} public void onMissed(int s, long a, List<MissedFill> l) {} public void onNotices(GatewayMessage.Notices n, long v) {} public void onLedgerUnavailable() {} public void onSynced(long i) {} }
}
