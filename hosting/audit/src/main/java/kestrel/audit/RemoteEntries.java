package kestrel.audit;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import kestrel.log.Cursor;
import kestrel.pipeline.stream.Upstream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.runtime.LoopThread;

/** Carries a stream's entries, in bulk, from the loop's thread to a reader that blocks. They take turns at the buffer. */
final class RemoteEntries implements Entries {
    private final LoopThread loop;
    private final Upstream stream;
    private final List<ClusterSurvey.Copy> copies;
    private final String name;
    private final long throughStamp;
    private final Consumer<RemoteEntries> onHungry;
    private final Encoder buffer = new Encoder();
    private final Decoder unread = new Decoder();
    private final Decoder payload = new Decoder();

    private CompletableFuture<Boolean> filled = new CompletableFuture<>();
    private ProgressTimeout patience = new ProgressTimeout(ProgressTimeout.RECOVERY);
    private long stamp;
    private long position;
    private int chain;
    private int payloadOffset;
    private int payloadLength;

    /** {@code onHungry} runs on the loop's thread, which must then call {@link #tryFill} until that returns true. */
    RemoteEntries(
            LoopThread loop,
            Upstream stream,
            List<ClusterSurvey.Copy> copies,
            long throughStamp,
            Consumer<RemoteEntries> onHungry) {
        this.loop = loop;
        this.stream = stream;
        this.copies = copies;
        name = "the " + stream.service() + " log on "
                + copies.stream().map(ClusterSurvey.Copy::process).collect(Collectors.joining(" or "));
        this.throughStamp = throughStamp;
        this.onHungry = onHungry;
    }

    @Override
    public boolean next() {
        if (!unread.hasRemaining() && !refill()) {
            return false;
        }
        stamp = unread.i64();
        payloadLength = unread.count();
        payloadOffset = unread.skip(payloadLength);
        position = unread.i64();
        chain = unread.i32();
        return true;
    }

    @Override
    public long stamp() {
        return stamp;
    }

    @Override
    public Decoder payload() {
        return payload.wrap(buffer.array(), payloadOffset, payloadLength);
    }

    @Override
    public Cursor cursor() {
        return new Cursor(position, chain);
    }

    @Override
    public void close() {
        loop.post(stream::close);
    }

    /** On the loop's thread. Returns true once the reader has its answer. */
    boolean tryFill() {
        while (stream.hasNext() && stream.stamp() <= throughStamp) {
            Decoder entry = stream.entry();
            buffer.i64(stream.stamp()).varint(entry.remaining()).raw(entry);
            stream.advance();
            buffer.i64(stream.position()).i32(stream.chain());
        }
        if (stream.isDiverged()) {
            filled.completeExceptionally(new Violation(name + " has another history before " + place()));
        } else if (!buffer.isEmpty() || stream.watermark() >= throughStamp) {
            filled.complete(!buffer.isEmpty());
        } else if (stream.isUnreadable()) {
            filled.completeExceptionally(new Unreadable(name + " cannot be read at " + place(), copies));
        } else if (stream.isTrimmed()) {
            filled.completeExceptionally(new Overtaken(name + " was trimmed beyond " + place()));
        } else if (patience.isOver(List.of(stream.position(), stream.watermark()))) {
            filled.completeExceptionally(new Overtaken(name + " has stopped at " + place()));
        } else {
            return false;
        }
        return true;
    }

    private boolean refill() {
        buffer.clear();
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        filled = answer;
        patience = new ProgressTimeout(ProgressTimeout.RECOVERY);
        loop.post(() -> onHungry.accept(this));
        boolean any = loop.await(answer);
        unread.wrap(buffer);
        return any;
    }

    private String place() {
        return "position " + stream.position();
    }
}
