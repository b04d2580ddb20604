package kestrel.log.legacy;

import java.util.function.LongConsumer;
import kestrel.protocol.Bytes;

/** A snapshot's record as releases 0.1.0 and 0.2.0 wrote it: each page is its name and then its differences, as whole words. */
public final class UnpackedPages {
    private UnpackedPages() {}

    /** Reads each page's differences into {@code page}, and then calls {@code onPage} with the page's name. */
    public static void read(byte[] bytes, int length, long[] page, LongConsumer onPage) {
        int pageBytes = (1 + page.length) * Long.BYTES;
        for (int at = 0; at + pageBytes <= length; at += pageBytes) {
            for (int word = 0; word < page.length; word++) {
                page[word] = Bytes.getLong(bytes, at + (1 + word) * Long.BYTES);
            }
            onPage.accept(Bytes.getLong(bytes, at));
        }
    }
}
