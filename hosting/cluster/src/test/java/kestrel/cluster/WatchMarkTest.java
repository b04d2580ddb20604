package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import kestrel.platform.Address;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An image of a disk has all of its files and their times, so only its place tells it from the original. */
class WatchMarkTest {
    @TempDir
    Path files = Path.of("");

    /** A spot is its address, its machine and its device. */
    @ParameterizedTest
    @CsvSource({
        "nas:/venue|a|1, nas:/venue|b|2, true",
        "nas:/venue|a|1, nas:/clone|a|1, false",
        "nas:/venue|a|1, mirror:/venue|b|1, false",
        "nas:/venue|a|1, |a|1, false",
        "|a|1, |a|1, true",
        "|a|1, |a|2, false",
        "|a|1, |b|1, false",
        "|a|1, a1:/venue|b|2, true",
        "|a|1, mirror:/venue|b|2, false"
    })
    void aMarkHoldsOnlyInTheStorageThatItsMemberUses(String marked, String found, boolean holds) {
        WatchMark mark =
                new WatchMark("funds-0", 0, new Address("a1", 1), files.toString(), spot(marked), 0, List.of());

        assertThat(mark.holdsIn(spot(found), 1, Watcher.FIRST)).isEqualTo(holds);
    }

    private ArchiveSpot spot(String text) {
        String[] parts = text.split("\\|", -1);
        return new ArchiveSpot(
                "[7]",
                parts[0],
                "",
                parts[1],
                Long.parseLong(parts[2]),
                2,
                files.resolve("archive").toString(),
                "/venue");
    }
}
