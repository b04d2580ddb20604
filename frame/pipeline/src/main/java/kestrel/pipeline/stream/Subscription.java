package kestrel.pipeline.stream;

import java.util.ArrayDeque;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Log;
import kestrel.pipeline.Host;
import kestrel.pipeline.health.StageMarks;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.SendPacer;
import kestrel.platform.Agent;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/** Serves one consumer one log. Recent entries come from memory, and older ones from a worker that reads the disk. */
final class Subscription {
    static final int LIVE = 1;
    static final int BUSY = 2;
    private static final int MESSAGE_BYTES = 64 * 1024;
    private static final int SEARCHED_BYTES = 32 * 1024;
    private static final int MESSAGE_ENTRIES = 1024;
    /** A whole window of full messages. */
    private static final int MOST_MESSAGES_IN_TURN = 8;

    private static final int REPLAY_BYTES = 1 << 20;
    /** The socket's own buffer holds what is on its way. A paused consumer's queue is written in one go when it returns. */
    private static final int LINK_BACKLOG_BYTES = 256 * 1024;

    /** Buffers that all of a process's subscriptions share. */
    record Scratch(Entry entry, Encoder entries, ArrayDeque<Block> blocks, SharedReads reads, ReplayPieces pieces) {
        Scratch(Entry entry, Encoder entries, ArrayDeque<Block> blocks) {
            this(entry, entries, blocks, new SharedReads(blocks), new ReplayPieces());
        }
    }

    /** What one consumer takes of one log. A gateway has many subscriptions to it while its clients resume. */
    record Interest(Link link, String service, int lane) {}

    final Interest interest;
    private final Host host;
    private final Scratch scratch;
    private final Link link;
    private final int slot;
    private final long serial;
    private final StreamSpec spec;
    private final Source source;
    private final Log log;
    private final boolean active;
    private final SendPacer entryGate;
    private final SendPacer progressGate;
    private final Arrears arrears;

    /** The server's count of replays when this one last had its turn. */
    long lastReplay;

    private long grantedBytes;
    private long sentBytes;
    private long position;
    private int chain;
    private long watermark;
    private boolean atKnownBoundary;

    /** The position came from outside the cluster, and no walk over the entries before it has reached it yet. */
    private boolean unproven;

    private SharedReads.@Nullable SharedBlock fromDisk;
    private boolean reading;
    private boolean ended;
    /** Whether the entry that was last looked at is so old that the consumer must have been away. */
    private boolean isAtOldEntry;

    private boolean progressUnsent = true;
    private int toldFlags = -1;
    private long toldTip;
    private long toldTipWatermark;
    /** While a gate holds its news back, nothing is looked at. */
    private long heldUntil = Long.MIN_VALUE;

    /** The fields of a subscribe message, after its slot. */
    record Terms(
            long serial,
            long window,
            StreamSpec spec,
            @Nullable Cursor from,
            boolean unproven) {
        static Terms read(Decoder in) {
            return new Terms(
                    in.varint(), in.varint(), StreamSpec.read(in), in.flag() ? Cursor.read(in) : null, in.flag());
        }
    }

    Subscription(Host host, Scratch scratch, Link link, int slot, Terms terms, Source source, Log log) {
        this.host = host;
        this.scratch = scratch;
        this.link = link;
        this.slot = slot;
        this.source = source;
        this.log = log;
        serial = terms.serial();
        spec = terms.spec();
        interest = new Interest(link, spec.service(), spec.lane());
        grantedBytes = terms.window();
        active = grantedBytes > 0;
        entryGate = link.gate(spec.paceNanos());
        progressGate = link.gate(active ? spec.progressNanos() : StreamSpec.TIP_NANOS);
        Cursor from = terms.from() == null ? new Cursor(log.end(), log.endChain()) : terms.from();
        position = from.position();
        chain = from.chain();
        arrears = new Arrears(spec.lane(), source.visible());
        unproven = terms.unproven();
        if (!unproven) {
            source.onConsumerAt(position);
        }
        if (isTrimmed()) {
            end(StreamEnd.TRIMMED);
        } else {
            checkChain(from);
            if (active && !ended) {
                // The consumer learns its cursor before any entry moves it.
                send(scratch.entries().clear());
            }
        }
    }

    static void sendEnd(Link link, int slot, long serial, StreamEnd why) {
        link.begin(MessageType.STREAM_END).varint(slot).varint(serial).code(why);
        link.send();
    }

    boolean isEnded() {
        return ended;
    }

    /** Whether a client may be waiting for each entry. */
    boolean isPrompt() {
        return active && spec.paceNanos() == 0;
    }

    /** Whether a replay has to decode every entry. */
    boolean isSearch() {
        return spec.lane() == StreamSpec.TRADES;
    }

    Source source() {
        return source;
    }

    /** It is then ended when it is next served, and what the source shows meanwhile is not of this log. */
    private boolean isOfReplacedLog() {
        return !log.equals(source.store().log());
    }

    private boolean isHeld(long nowNanos) {
        return nowNanos < heldUntil;
    }

    long position() {
        return position;
    }

    /** Call it once in each turn. */
    void reckon(boolean isBehind, long positionBeforeTurn, long nowNanos) {
        if (isBehind && source.isLive()) {
            arrears.onBehind(positionBeforeTurn, source.visible(), nowNanos);
        } else if (active) {
            arrears.onNothingToSend(source.visible());
        }
    }

    /** Sends what its {@link Arrears} still ask for in this turn, as far as the consumer, the link and the disk allow. */
    void keepUp(long nowNanos) {
        long goal = arrears.goal(position);
        boolean hasMore = true;
        for (int left = MOST_MESSAGES_IN_TURN; left > 0 && hasMore && position < goal; left--) {
            hasMore = serve(nowNanos, MESSAGE_ENTRIES, goal) <= nowNanos;
        }
    }

    /** Whether it is far behind, and could be sent entries now. */
    boolean wantsReplay(long nowNanos) {
        return active
                && !isHeld(nowNanos)
                && (isAtOldEntry || source.visible() - position > REPLAY_BYTES)
                && !ended
                && !reading
                && sentBytes < grantedBytes
                && link.unsentBytes() <= LINK_BACKLOG_BYTES;
    }

    void grant(long totalBytes) {
        grantedBytes = totalBytes;
    }

    void checkChain(Cursor cursor) {
        Block block =
                !isOfReplacedLog() && cursor.position() <= source.visible() ? log.cached(cursor.position()) : null;
        if (block != null && block.chainAt(cursor.position()) != cursor.chain()) {
            end(StreamEnd.DIVERGED);
        }
    }

    void cancel() {
        ended = true;
        releaseBlock();
    }

    /** Sends one message, if any is due, and returns when it next has something to do. */
    long serve(long nowNanos) {
        return serve(
                nowNanos,
                isAtOldEntry ? scratch.pieces().limit(MESSAGE_ENTRIES, nowNanos) : MESSAGE_ENTRIES,
                Long.MAX_VALUE);
    }

    private long serve(long nowNanos, int maxEntries, long until) {
        if (isHeld(nowNanos)) {
            return heldUntil;
        }
        if (!ended && isOfReplacedLog()) {
            end(StreamEnd.ABSENT);
        }
        if (ended) {
            return Agent.IDLE;
        }
        long deadline = Agent.IDLE;
        long visible = source.visible();
        Encoder entries = scratch.entries().clear();
        if (active && position < visible && !reading && sentBytes < grantedBytes) {
            if (link.unsentBytes() > LINK_BACKLOG_BYTES) {
                deadline = nowNanos + 1_000_000;
            } else if (fromDisk != null || entryGate.isOpen(nowNanos)) {
                // A replay is not paced, or it would wait after each read for the gate that its own progress had shut.
                collect(visible, maxEntries, until, entries);
                deadline = position < visible && !reading && !ended ? nowNanos : deadline;
            } else {
                deadline = entryGate.opensAt();
            }
        }
        if (ended) {
            return Agent.IDLE;
        }
        if (active && position == visible && source.watermark() > watermark) {
            watermark = source.watermark();
            progressUnsent = true;
        }
        if (!entries.isEmpty()) {
            // A consumer that is behind is not made to wait.
            if (position == visible) {
                entryGate.pass(nowNanos);
                if (isPrompt()) {
                    scratch.pieces().onLiveEntries(nowNanos);
                }
            }
            send(entries);
            // Otherwise the first logs in a turn could fill the link, and always keep the last ones waiting.
            if (link.unsentBytes() > LINK_BACKLOG_BYTES) {
                host.mesh().flush();
            }
        } else if (progressUnsent
                || toldTip != visible
                || toldTipWatermark != source.watermark()
                || toldFlags != flags()) {
            if (progressGate.isOpen(nowNanos) || toldFlags != flags()) {
                progressGate.pass(nowNanos);
                send(entries);
            } else {
                deadline = Math.min(deadline, progressGate.opensAt());
                boolean paced = !active || (entryGate.opensAt() >= deadline && fromDisk == null && !reading);
                heldUntil = paced ? deadline : heldUntil;
            }
        }
        return deadline;
    }

    private void collect(long visible, int maxEntries, long until, Encoder entries) {
        Block block = fromDisk != null && fromDisk.block.holds(position) ? fromDisk.block : log.cached(position);
        if (block == null) {
            readFromDisk();
            return;
        }
        if (block.chainAt(position) != chain || !(atKnownBoundary || block.isBoundary(position))) {
            end(StreamEnd.DIVERGED);
            return;
        }
        atKnownBoundary = true;
        unproven = false;
        Entry entry = scratch.entry();
        long oldStamp = source.watermark() - Stamp.at(StreamSpec.FAR_BEHIND_NANOS / 1000);
        // Old entries are decoded for their trades, and would hold up the process long before they filled a message.
        long stop = Math.min(until, isSearch() ? Math.min(visible, position + SEARCHED_BYTES) : visible);
        for (int left = maxEntries; left > 0 && position < stop && entries.size() < MESSAGE_BYTES; left--) {
            // A block holds little for one lane, and a replay would wait a whole round of turns for the next.
            block = block.holds(position) ? block : log.cached(position);
            if (block == null) {
                break;
            }
            Decoder payload = entry.read(block, position).payload();
            if (narrow(entry.stamp(), payload)) {
                StreamBuffer.writeEntry(entry, payload, entries);
                host.stageMarks.onEntry(StageMarks.Point.SENT, spec, entry.stamp());
            }
            position = entry.end();
            boolean wasAtOldEntry = isAtOldEntry;
            isAtOldEntry = entry.stamp() < oldStamp && position < visible;
            if (isAtOldEntry && !wasAtOldEntry) {
                // This is a replay, and the rest waits for its turn.
                break;
            }
        }
        chain = entry.chain();
        // The next entry of a ledger can have the same stamp.
        watermark = Math.max(watermark, entry.stamp() - 1);
        progressUnsent = true;
        if (position == visible) {
            releaseBlock();
        }
    }

    /** Cuts a payload down to what the consumer wants, and returns whether the entry is to be sent. */
    private boolean narrow(long stamp, Decoder payload) {
        if (spec.lane() == StreamSpec.TRADES) {
            source.narrowToTrades(stamp, payload);
            return payload.hasRemaining();
        }
        if (!spec.wantsAllOf(stamp)) {
            // An empty digest is sent too, since a client's cursor may name its position.
            source.digest(spec.knownPartitions(), stamp, payload);
        }
        return spec.lane() < 0 || source.narrow(stamp, payload, spec.lane());
    }

    private void readFromDisk() {
        if (isTrimmed()) {
            end(StreamEnd.TRIMMED);
            return;
        }
        if (position >= log.start() && log.extendCacheBack(host.readWorker)) {
            reading = true;
            host.readWorker.submit(() -> {}, () -> reading = false);
            return;
        }
        if (unproven) {
            prove();
            return;
        }
        host.platform().reached(RarePath.STREAM_SERVED_FROM_DISK);
        releaseBlock();
        reading = true;
        scratch.reads().read(source, new Cursor(position, chain), shared -> {
            reading = false;
            fromDisk = shared;
            if (ended) {
                releaseBlock();
            }
            if (shared == null && !ended) {
                endUnread();
            }
        });
    }

    /** A block that is read from the position itself would take it for an entry's start. */
    private void prove() {
        Block block =
                scratch.blocks().isEmpty() ? new Block(0) : scratch.blocks().pop();
        reading = true;
        source.store().prove(new Cursor(position, chain), block, proof -> {
            reading = false;
            scratch.blocks().push(block);
            if (!ended) {
                switch (proof) {
                    case GENUINE -> unproven = false;
                    case FALSE -> end(StreamEnd.DIVERGED);
                    case UNREADABLE -> endUnread();
                }
            }
        });
    }

    private void endUnread() {
        StreamEnd failure = source.store().isRepairing() ? StreamEnd.REPAIRING : StreamEnd.UNREADABLE;
        end(isTrimmed() ? StreamEnd.TRIMMED : failure);
    }

    private boolean isTrimmed() {
        return position < log.start()
                && !source.store().isArchived()
                && !source.store().isArchivedFor(spec.lane())
                && spec.lane() != StreamSpec.WHOLE_WITH_ARCHIVE;
    }

    private void releaseBlock() {
        if (fromDisk != null) {
            fromDisk.release();
            fromDisk = null;
        }
    }

    private int flags() {
        return (source.isLive() ? LIVE : 0) | (source.isBusy() ? BUSY : 0);
    }

    private void send(Encoder entries) {
        toldFlags = flags();
        toldTip = source.visible();
        toldTipWatermark = source.watermark();
        progressUnsent = false;
        Encoder out = link.begin(MessageType.STREAM_DATA).varint(slot).varint(serial);
        out.u8(toldFlags).varint(toldTip).i64(toldTipWatermark);
        if (active) {
            out.varint(position).i32(chain).i64(watermark).raw(entries);
            sentBytes += entries.size();
        }
        link.send();
    }

    private void end(StreamEnd why) {
        cancel();
        sendEnd(link, slot, serial, why);
    }
}
