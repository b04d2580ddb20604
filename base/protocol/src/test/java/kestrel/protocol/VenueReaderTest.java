package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class VenueReaderTest {
    private static final Venue FIRST =
            new Venue(1, new Listing(1, 1, List.of(), List.of()), List.of(), new Placement(List.of()));

    private final VenueReader reader = new VenueReader();

    @Test
    void decodesOnlyWhatHasChanged() {
        Venue first = readBack(FIRST);

        assertThat(readBack(FIRST)).isSameAs(first);
        assertThat(readBack(FIRST.nextVersion().withFrozen(List.of(7L))).listing())
                .isSameAs(first.listing());
    }

    @Test
    void readsAnotherListingOfTheSameVersionAndThenTheFirstAgain() {
        readBack(FIRST);
        readBack(FIRST.withListing(new Listing(1, 2, List.of(), List.of())));
        readBack(FIRST);
    }

    private Venue readBack(Venue venue) {
        Encoder out = new Encoder().i64(42);
        venue.write(out);
        Decoder in = new Decoder().wrap(out);
        assertThat(in.i64()).isEqualTo(42);
        Venue read = reader.read(in);
        assertThat(read).isEqualTo(venue);
        assertThat(in.hasRemaining()).isFalse();
        return read;
    }
}
