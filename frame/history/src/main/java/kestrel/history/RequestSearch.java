package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import kestrel.log.Entry;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Request;
import kestrel.protocol.SliceReader;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;

/**
 * Finds the slices of a funds log, archive included, that hold a request for an order, or that are for one lane. It passes over what has expired or is
 * missing, and says so with an {@link Page.Found#isGap empty entry}, whose stamp is the first after that.
 */
public final class RequestSearch implements PageSearch {
    private final Search search;
    private final LogFiles log;
    private final BatchReader batch = new BatchReader();
    private final FeedbackCursors cursors = new FeedbackCursors(List.of());
    private final SliceReader slice = new SliceReader();
    private final Decoder view = new Decoder();
    private final List<Page.Found> found = new ArrayList<>();
    private long foundBytes;
    private boolean mentioned;
    private final long start;
    private long position;
    private boolean afterGap;
    private boolean ended;

    RequestSearch(Search search, LogFiles log) {
        this.search = search;
        this.log = log;
        start = search.fromStamp() == 0 ? search.position() : log.seek(search.position(), search.fromStamp());
        position = start;
    }

    /** Hands over the requests for the search's order that a slice holds. Each is valid only during its call. */
    public static void forEachRequest(SliceReader slice, Search search, Consumer<Request> action) {
        while (slice.hasNext()) {
            if (slice.next() == LaneRecord.REQUEST
                    && slice.request.account == search.owner()
                    && hasId(slice.request, search.id())) {
                action.accept(slice.request);
            }
        }
    }

    private static boolean hasId(Request request, long id) {
        boolean isAmendment = request.action == Action.CANCEL || request.action == Action.REPLACE;
        return request.order() == id || (isAmendment && request.clientOrderId == id);
    }

    @Override
    public boolean advance(boolean isDue) {
        if (ended || position >= log.end() || (!afterGap && (isFull() || (isDue && position > search.position())))) {
            if (afterGap) {
                found.add(new Page.Found(search.toStamp(), new Encoder(0)));
            }
            return false;
        }
        do {
            readNext();
        } while (!ended && !isFull() && log.hasInMemory(position));
        return true;
    }

    @Override
    public Page page() {
        return new Page(found, Map.of(), ended || position >= log.end(), position);
    }

    private boolean isFull() {
        return position - start >= Page.MAX_READ_BYTES
                || foundBytes >= Page.FULL_BYTES
                || found.size() >= Page.MAX_ENTRIES;
    }

    private void readNext() {
        Entry entry;
        try {
            entry = log.at(position, LogFiles.BULK_BYTES);
        } catch (LogFiles.Unreadable unreadable) {
            position = log.fileAfter(position).orElseThrow(() -> unreadable);
            afterGap = true;
            return;
        }
        if (afterGap && entry.stamp() > search.fromStamp()) {
            found.add(new Page.Found(entry.stamp(), new Encoder(0)));
        }
        afterGap = false;
        ended = entry.stamp() >= search.toStamp();
        if (!ended) {
            if (entry.stamp() >= search.fromStamp()) {
                searchBatch(entry);
            }
            position = entry.end();
        }
    }

    private void searchBatch(Entry entry) {
        if (search.topic() == Search.Topic.SLICES) {
            Decoder payload = entry.payload();
            if (BatchReader.narrow(payload, (int) search.id())) {
                add(entry, payload);
            }
            return;
        }
        batch.read(entry.payload(), cursors);
        for (int lane = 0; lane < batch.laneLimit(); lane++) {
            Decoder bytes = batch.slice(lane);
            if (bytes.hasRemaining()) {
                mentioned = false;
                slice.wrap(view.wrap(bytes.array(), bytes.offset(), bytes.remaining()));
                forEachRequest(slice, search, _ -> mentioned = true);
                if (mentioned) {
                    add(entry, bytes);
                }
            }
        }
    }

    private void add(Entry entry, Decoder bytes) {
        foundBytes += Long.BYTES + bytes.remaining();
        found.add(new Page.Found(entry.stamp(), LargeBuffers.copyOf(bytes)));
    }
}
