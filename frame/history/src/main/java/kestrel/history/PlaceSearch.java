package kestrel.history;

import java.util.List;
import java.util.Map;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** Finds the place in a log that follows its last entry up to a stamp. There is none if the log begins after that entry. */
final class PlaceSearch implements PageSearch {
    private final Search search;
    private final LogFiles log;
    private long position;
    private @Nullable Cursor place;

    /** @param log without its archive, from which no stream reads */
    PlaceSearch(Search search, LogFiles log) {
        this.search = search;
        this.log = log;
        position = log.seek(log.fileFrom(0).orElse(log.end()), search.toStamp() - 1);
    }

    @Override
    public boolean advance(boolean isDue) {
        for (boolean goesOn = position < log.end(); goesOn; goesOn = log.hasInMemory(position)) {
            Entry entry = log.at(position, LogFiles.BULK_BYTES);
            if (entry.stamp() >= search.toStamp()) {
                return false;
            }
            position = entry.end();
            place = new Cursor(position, entry.chain());
        }
        return position < log.end();
    }

    @Override
    public Page page() {
        if (place == null) {
            return Page.NONE;
        }
        Encoder out = new Encoder();
        place.write(out);
        return new Page(List.of(new Page.Found(search.toStamp() - 1, out)), Map.of(), true, position);
    }
}
