package kestrel.matching;
import java.util.*; import java.util.function.*;
import kestrel.protocol.*; import kestrel.state.*;
public class R implements LongSupplier {
    final MatchingMachine m = new MatchingMachine(new Memory());
    final Pair pair = new Pair(7, "A-B", 0, 1, 100000, 1000, 10, 20, 1000, 0);
    final SplittableRandom r = new SplittableRandom(1); final Encoder slice = new Encoder(), out = new Encoder(); final Decoder in = new Decoder();
    final java.util.zip.CRC32C crc = new java.util.zip.CRC32C(); final Request q = new Request();
    final java.lang.management.ThreadMXBean T = java.lang.management.ManagementFactory.getThreadMXBean();
    static final long[] junk = new long[8 << 20];
    SliceWriter w; long id = 1L << 30, stamp, spent, sum; String mode; int depth;
    public R(String mode) {
        this.mode = mode; w = new SliceWriter(slice); w.beginRules(Rulebook.LATEST); w.pair(pair); go();
        if (mode.startsWith("crash")) { depth = Integer.parseInt(mode.substring(5)); for (int i = 0; i < 300; i++) { for (int k = 0; k < 3000; k++) small(true); go(); } bids(depth); }
        else for (int i = 0; i < 3000; i++) { for (int k = 0; k < 100; k++) small(Boolean.getBoolean("mixed")); go(); }
 if (depth == 0 && !mode.equals("none")) for (int i = 0; i < 100000; i++) {
            Side s = i % 2 == 0 ? Side.BUY : Side.SELL; long p = 10000 + (s == Side.BUY ? -1 : 1) * (100 + r.nextInt(Integer.getInteger("spread", 2000)));
            q.limit(1 + r.nextInt(2000000), ++id, 7, s, TimeInForce.GTC, p, 100); if (mode.equals("ice")) q.withDisplay(10); q.locked = pair.paid(s, p, 100); w.request(q); if (i % 1000 == 999) go(); }
    }
    public final List<byte[]> kept = new ArrayList<>(); public boolean keeps;
    void go() { go0(); if (keeps) kept.add(out.toArray()); }
    void go0() { stamp = Stamp.next(stamp, 1, 0); long t = T.getCurrentThreadCpuTime(); m.apply(0, stamp, in.wrap(slice), out.clear()); spent += T.getCurrentThreadCpuTime() - t;
        crc.update(out.array(), 0, out.size()); Encoder x = m.lastTrades().bytes(); crc.update(x.array(), 0, x.size()); w = new SliceWriter(slice.clear()); }
    void limit(long a, Side s, long p, long n) { q.limit(a, ++id, 7, s, TimeInForce.GTC, p, n); q.locked = pair.paid(s, p, n); w.request(q); }
    final long[] acc = new long[512], ids = new long[512]; int at;
    void small(boolean mixed) {
        long a = 1 + r.nextInt(2000000);
        if (!mixed || r.nextInt(10) == 0) { long p = 10000 + r.nextInt(-20, 20); Side s = r.nextBoolean() ? Side.BUY : Side.SELL; limit(a, s, p, 1); limit(a + 1, s.opposite(), p, 1); return; }
        at = (at + 1) % 512; if (acc[at] != 0) { q.cancel(acc[at], ++id, 7, ids[at]); q.locked = 0; w.request(q); }
        if (depth > 0) limit(a, Side.SELL, 10030 + r.nextInt(50), 1); else if (r.nextBoolean()) limit(a, Side.SELL, 10030 + r.nextInt(50), 1); else limit(a, Side.BUY, 9970 - r.nextInt(50), 1);
        acc[at] = a; ids[at] = id;
    }
    void bids(int n) { for (int i = 0; i < n; i++) { limit(1 + r.nextInt(2000000), Side.BUY, 9900 - r.nextInt(300), 1); if (i % 1000 == 999) go(); } go(); }
    int wave;
    public long getAsLong() {
        if (depth == 0) { spent = 0; for (int b = 0; b < 100; b++) { for (int k = 0; k < 100; k++) small(Boolean.getBoolean("mixed")); go(); } return spent / 1000; }
        int lots = depth / 100;
        if (wave++ % 20 == 0 && wave > 1) bids(depth);
        for (int i = 0; i < junk.length; i += 8) sum += junk[i]++;
        spent = 0; long seq = m.lastTradeSeq(7);
        for (int s = 0; s < 5; s++) { q.market(3000000 + s, ++id, 7, Side.SELL, lots, 0); q.locked = pair.paid(Side.SELL, 0, lots); w.request(q); }
        do { q.cancel(1, ++id, 7, 1); q.locked = 0; w.request(q); go(); } while (m.lastTradeSeq(7) - seq < 5L * lots);
        return spent * 10 / (5L * lots);
    }
    public String toString() { return Long.toHexString(crc.getValue()); }
}
