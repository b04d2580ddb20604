package kestrel.web;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * A place in the ledger, or in each shard's log, as a client holds it. Its text is signed, since a twin reads from a position, which must
 * therefore be one that it gave out.
 *
 * @param sinceStamp of the first entry wanted
 */
record SignedCursor(long history, List<Long> positions, long sinceStamp) {
    private static final int SIGNATURE_CHARS = 24;
    private static final long LATEST_MICROS = Stamp.micros(Long.MAX_VALUE);

    /** The one in the field, or else one at the time in {@code since}, or at the ledger's start. */
    static SignedCursor from(Fields fields, Field field, Listing listing, String secret) {
        long history = listing.history();
        long sinceStamp = Stamp.at(Math.clamp(fields.micros(Field.SINCE), 0, LATEST_MICROS));
        if (!fields.has(field)) {
            return new SignedCursor(history, List.of(0L), sinceStamp);
        }
        String text = fields.text(field);
        SignedCursor read = parse(text.split("-", -1));
        // Before the signature, since a restore changes the secret.
        if (read != null) {
            Epochs.requireHistory(read.history, listing);
        }
        if (read == null
                || !MessageDigest.isEqual(
                        read.text(secret).getBytes(StandardCharsets.UTF_8), text.getBytes(StandardCharsets.UTF_8))) {
            throw HttpError.malformed("the " + field.word + " is damaged, or is not from this venue");
        }
        return new SignedCursor(history, read.positions, Math.max(sinceStamp, read.sinceStamp));
    }

    Search resume(Search search) {
        return resume(search, 0);
    }

    Search resume(Search search, int log) {
        return search.between(sinceStamp, Long.MAX_VALUE).from(log < positions.size() ? positions.get(log) : 0);
    }

    SignedCursor after(Page page) {
        return new SignedCursor(history, List.of(page.reached()), sinceStamp);
    }

    String text(String secret) {
        String place = history + "-" + positions.stream().map(String::valueOf).collect(Collectors.joining(".")) + "-"
                + sinceStamp;
        return place + "-" + Key.hash(secret + ":page:" + place).substring(0, SIGNATURE_CHARS);
    }

    private static @Nullable SignedCursor parse(String[] parts) {
        try {
            return parts.length == 4
                    ? new SignedCursor(
                            Long.parseLong(parts[0]),
                            Stream.of(parts[1].split("\\.", -1))
                                    .map(Long::valueOf)
                                    .toList(),
                            Long.parseLong(parts[2]))
                    : null;
        } catch (NumberFormatException _) {
            return null;
        }
    }
}
