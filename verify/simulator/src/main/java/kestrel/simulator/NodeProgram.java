package kestrel.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.log.Log;
import kestrel.node.Defect;
import kestrel.node.Node;
import kestrel.node.ShardTestHooks;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Platform;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Stamp;
import kestrel.replication.Replica;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.watch.ArchiveMark;

/**
 * Runs this release's production node in the simulator, behind the {@link Program} interface that an earlier release's
 * nodes have too.
 */
public final class NodeProgram implements Program {
    /** The next release finds this by its name. */
    public static final Installation INSTALLATION =
            (launch, platform) -> new NodeProgram(launch, SiteSpec.SOLE, platform);

    private record Reader(Log log, long position, int chain) {}

    final Node node;

    private final String name;
    private final Map<String, Reader> readers = new HashMap<>();

    NodeProgram(Launch launch, SiteSpec site, Platform platform) {
        name = launch.name();
        Folder data = new Folder(launch.disk(), "", launch.spec().id());
        ShardTestHooks quirks = new ShardTestHooks(Defect.find(data), launch.tradesPerEntry(), launch.hastyHelper());
        node = new Node(
                launch.spec(),
                History.UNKNOWN,
                site,
                name,
                platform,
                launch.disk(),
                launch.archive(),
                ArchiveMark.NONE,
                quirks);
        for (Source source : node.sources()) {
            if (source instanceof Replica<?> replica) {
                UndoCheck.watch(replica, launch, platform);
            }
        }
    }

    @Override
    public long step(long nowNanos) {
        return node.step(nowNanos);
    }

    @Override
    public ProcessStatus status() {
        return node.status();
    }

    @Override
    public long vital(Vital vital) {
        return node.vitals().sum(vital);
    }

    @Override
    public List<HeldLog> logs() {
        return node.sources().stream().<HeldLog>map(SourceLog::new).toList();
    }

    @Override
    public void leave(Runnable done) {
        node.leave(done);
    }

    private final class SourceLog implements HeldLog {
        private final Source source;

        SourceLog(Source source) {
            this.source = source;
        }

        @Override
        public String service() {
            return source.store().service();
        }

        @Override
        public ServiceStatus status() {
            return source.store().status(source);
        }

        @Override
        public boolean isOpen() {
            return source.store().log() != null;
        }

        @Override
        public long end() {
            return isOpen() ? log().end() : 0;
        }

        @Override
        public long visible() {
            return source.visible();
        }

        @Override
        public long watermark() {
            return source.watermark();
        }

        @Override
        public boolean isIntactTo(long position) {
            Log log = log();
            Cursor first = log.segments().startCursor(log.start());
            return first != null
                    && log.segments()
                                    .scan(
                                            first,
                                            position,
                                            new Block(log.options().blockBytes()))
                                    .position()
                            >= position;
        }

        @Override
        public List<Seen> readOn() {
            Log log = log();
            List<Seen> entries = new ArrayList<>();
            Entry entry = new Entry();
            Reader reader = readers.get(service());
            long position = Math.max(log.start(), reader != null && reader.log.equals(log) ? reader.position : 0);
            int chain = reader == null ? 0 : reader.chain;
            while (position < source.visible()) {
                Block block = log.cached(position);
                if (block == null) {
                    block = new Block(0);
                    log.segments().read(position, log.stored(), log.options().blockBytes(), block);
                    if (block.holds(position) && block.chainAt(position) != chain && !hasOwnHeader(position)) {
                        // Another segment's entries, which follow on from nothing that this copy has let out.
                        block.clear();
                    }
                }
                if (!block.holds(position)) {
                    // Damage or a hole, which the copy has yet to repair.
                    Long nextSegment = log.segments().starts().higher(position);
                    // A segment that starts among uncommitted entries may be dropped, and then no entry need start
                    // there.
                    if (nextSegment == null || nextSegment > source.visible()) {
                        break;
                    }
                    position = nextSegment;
                    continue;
                }
                for (; position < Math.min(block.end(), source.visible()); position = entry.end()) {
                    entry.read(block, position);
                    chain = entry.chain();
                    byte[] payload = new Encoder().raw(entry.payload()).toArray();
                    entries.add(new Seen(
                            position,
                            entry.end(),
                            entry.chain(),
                            name,
                            Stamp.micros(entry.stamp()),
                            entry.stamp(),
                            payload));
                }
            }
            readers.put(service(), new Reader(log, position, chain));
            return entries;
        }

        private boolean hasOwnHeader(long position) {
            Long start = log().segments().starts().floor(position);
            return start != null && log().segments().startCursor(start) != null;
        }

        private Log log() {
            return Objects.requireNonNull(source.store().log());
        }
    }
}
