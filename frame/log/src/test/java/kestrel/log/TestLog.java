package kestrel.log;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import kestrel.protocol.Decoder;
import kestrel.simworld.SimDisk;

/** A log of tiny segments on a simulated disk, with what a test needs to fill it and read it back. */
final class TestLog {
    static final long CLUSTER = 7;
    static final LogOptions OPTIONS = new LogOptions(512, 1024, 2);

    record Item(long stamp, String payload, Cursor end) {}

    final SimDisk disk;
    final Folder folder;
    ManualWorker writer = new ManualWorker();
    ManualWorker upkeep = new ManualWorker();
    Log log;

    TestLog(long seed) {
        disk = new SimDisk(new SplittableRandom(seed));
        folder = new Folder(disk, "log", CLUSTER);
        log = open(Cursor.START);
    }

    /** As a new process would: whatever the workers had yet to do is dropped. */
    void reopen(Cursor from) {
        writer = new ManualWorker();
        upkeep = new ManualWorker();
        log = open(from);
    }

    private Log open(Cursor from) {
        Mark start = new Mark(new Folder(disk, "marks", CLUSTER), ".start");
        return Log.open(LogEnd.read(new Segments(folder), from, OPTIONS), start, writer, upkeep);
    }

    Item append(long stamp, byte[] payload) {
        log.append(stamp, Decoder.of(payload));
        return new Item(stamp, HexFormat.of().formatHex(payload), new Cursor(log.end(), log.endChain()));
    }

    /** Appends and syncs entries of 64 bytes, eight to a segment, which are the same on every log. */
    List<Item> fill(int count) {
        List<Item> items = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            byte[] payload = new byte[51];
            new SplittableRandom(log.end()).nextBytes(payload);
            items.add(append(log.end() + 1, payload));
        }
        sync();
        return items;
    }

    void sync() {
        writer.finish();
        log.flush();
        writer.finish();
    }

    /** The entries after a cursor, as far as they can be read. */
    List<Item> read(Cursor from) {
        List<Item> items = new ArrayList<>();
        Entry entry = new Entry();
        for (Cursor at = from; at.position() < log.end(); at = items.getLast().end()) {
            Block block = log.readNow(at.position(), at.chain());
            if (block == null) {
                break;
            }
            Decoder payload = entry.read(block, at.position()).payload();
            String hex =
                    HexFormat.of().formatHex(payload.array(), payload.offset(), payload.offset() + payload.remaining());
            items.add(new Item(entry.stamp(), hex, new Cursor(entry.end(), entry.chain())));
        }
        return items;
    }

    /** Where the files stop verifying. */
    long scanFiles(Cursor from) {
        return log.segments().scan(from, log.end(), new Block(256)).position();
    }

    String segment(long start) {
        return log.segments().path(start);
    }
}
