package kestrel.marketdata;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.matching.BookPage;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.pipeline.stream.Upstreams;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Fills a {@link Mirror} from whichever twin of a shard answers, and then keeps it up with the shard's log. */
final class ShardFollower implements Agent {
    /** Spares a busy shard a write for each entry. */
    private static final long PACE_NANOS = 1_000_000;

    private static final long RETRY_NANOS = 10_000_000;
    private static final long PAGE_TIMEOUT_NANOS = 300_000_000;
    private static final int BYTES_PER_STEP = 64 << 10;

    final Mirror mirror;
    private final Mesh mesh;
    private final Leaders leaders;
    private final Upstreams upstreams;
    private final int shard;
    private List<String> twins;
    private @Nullable Upstream log;
    private @Nullable Freshness freshness;
    private @Nullable BookPage page;
    private long pagePosition;
    private long pageStamp;
    private int nextSlot = BookPage.FIRST_SLOT;
    private int twinInUse;
    private boolean asked;
    private boolean lacksPublicIds;
    private long askNanos;
    private long progressNanos;

    ShardFollower(Mesh mesh, Leaders leaders, Upstreams upstreams, int shard, List<String> twins) {
        this.mesh = mesh;
        this.leaders = leaders;
        this.upstreams = upstreams;
        this.shard = shard;
        this.twins = twins;
        mirror = new Mirror(mesh.platform().random().nextLong());
        progressNanos = mesh.platform().nanos();
    }

    /** See {@link Freshness#check}. It is {@link Freshness#NEVER} while the mirror must not be read. */
    long checkFreshness(long nowNanos) {
        return isReadable() && freshness != null ? freshness.check(nowNanos) : Freshness.NEVER;
    }

    boolean isReadable() {
        return mirror.isWhole() && log != null && log.hasLiveCopy() && !log.hasNext();
    }

    /** Whether the log no longer reaches back to the mirror, which must then be replaced. */
    boolean isLost() {
        return log != null && (log.isTrimmed() || log.isUnreadableEverywhere());
    }

    /** Whether it began before the shard gave public ids, so that its own differ from those of other gateways. */
    boolean lacksPublicIds() {
        return lacksPublicIds;
    }

    /** When a page was last merged. */
    long progressNanos() {
        return progressNanos;
    }

    void useTwins(List<String> placed) {
        twins = placed;
        if (log != null) {
            log.useCopies(placed);
        }
    }

    void close() {
        nextSlot = -1;
        if (log != null) {
            log.close();
        }
    }

    @Override
    public long step(long nowNanos) {
        if (log != null && !follow(log)) {
            return nowNanos;
        }
        if (page != null && log != null && log.position() == pagePosition) {
            mirror.merge(page, pageStamp);
            nextSlot = page.nextSlot();
            lacksPublicIds |= !page.hasPublicIds();
            page = null;
            askNanos = nowNanos;
            progressNanos = nowNanos;
            if (mirror.isWhole()) {
                return nowNanos;
            }
        }
        if (mirror.isWhole() || page != null) {
            return IDLE;
        }
        if (nowNanos >= askNanos) {
            ask(nowNanos);
        }
        return askNanos;
    }

    /** While pages are due, the log is held at the last one, so that the next is never behind it. */
    private boolean follow(Upstream stream) {
        stream.requireOneHistory();
        long end = mirror.isWhole() ? Long.MAX_VALUE : pagePosition;
        long limit = stream.position() + BYTES_PER_STEP;
        while (stream.position() < end && stream.hasNext()) {
            if (stream.position() >= limit) {
                return false;
            }
            mirror.apply(stream.stamp(), stream.entry());
            stream.advance();
        }
        return true;
    }

    private void ask(long nowNanos) {
        if (asked) {
            twinInUse++;
        }
        asked = true;
        askNanos = nowNanos + PAGE_TIMEOUT_NANOS;
        int slot = nextSlot;
        Link twin = mesh.link(twins.get(Math.floorMod(twinInUse, twins.size())));
        twin.call(MessageType.READ_BOOK, new Encoder().varint(shard).varint(slot), answer -> {
            if (slot == nextSlot && page == null) {
                onAnswer(answer);
            }
        });
    }

    private void onAnswer(@Nullable Decoder answer) {
        long position = answer == null || !answer.hasRemaining() ? -1 : answer.varint();
        if (answer == null || position < pagePosition) {
            askNanos = mesh.platform().nanos() + RETRY_NANOS;
            return;
        }
        Cursor recent = Cursor.read(answer);
        if (log == null) {
            StreamSpec spec =
                    new StreamSpec(ServiceNames.shard(shard), StreamSpec.WHOLE, PACE_NANOS, StreamSpec.TIP_NANOS);
            log = upstreams.open(spec, twins, recent);
            freshness = new Freshness(log, leaders);
        }
        pageStamp = answer.i64();
        page = BookPage.read(answer);
        pagePosition = position;
        asked = false;
    }
}
