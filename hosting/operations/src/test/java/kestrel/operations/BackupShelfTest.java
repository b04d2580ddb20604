package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.log.Archive;
import kestrel.log.Folder;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Disk;
import kestrel.protocol.Stamp;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupShelfTest {
    private static final Instant NOON = Instant.parse("2026-03-10T12:00:00Z");

    @TempDir
    Path archive = Path.of("");

    @Test
    void thoseThatAWrongClockDatedAheadExpireByTheirPlaceInTheLog() {
        String first = backUp(NOON.plus(Duration.ofDays(40)), NOON);
        String second = backUp(NOON.plus(Duration.ofDays(41)), NOON.plusSeconds(1));
        String third = backUp(NOON.plusSeconds(2), NOON.plusSeconds(2));

        assertThat(finished()).extracting(BackupShelf.Item::path).containsExactly(third, second, first);
        assertThat(BackupShelf.expired(finished(), NOON, Tuning.DEFAULT.with(Setting.ARCHIVE_FUNDS_DAYS, 0)))
                .extracting(BackupShelf.Item::path)
                .containsExactly(first);
    }

    @Test
    void theFirstOfEachDayStaysForAWeekHoweverFarAheadTheHostsClockIs() {
        List<String> all = IntStream.of(200, 49, 48, 3, 2, 1, 0)
                .mapToObj(hours -> NOON.minus(Duration.ofHours(hours)))
                .map(time -> backUp(time, time))
                .toList();

        assertThat(BackupShelf.expired(finished(), NOON.plus(Duration.ofDays(40)), Tuning.DEFAULT))
                .extracting(BackupShelf.Item::path)
                .containsExactly(all.get(4), all.get(2), all.get(0));
    }

    @Test
    void oneThatIsBeingWrittenStaysAndOneThatWasAbandonedGoes() throws IOException {
        Path abandoned = Files.createDirectories(archive.resolve(BackupShelf.path(BackupShelf.name(NOON))));
        Path slow = Files.createDirectories(abandoned.resolveSibling(BackupShelf.name(NOON.plusSeconds(1))));
        Files.createFile(slow.resolve("snapshot"));
        Files.setLastModifiedTime(abandoned, FileTime.fromMillis(1000));
        Files.setLastModifiedTime(slow, FileTime.fromMillis(1000));

        BackupPruning.dropAbandoned(archive.resolve(Archive.BACKUPS), List.of());

        assertThat(abandoned).doesNotExist();
        assertThat(slow).exists();
    }

    @Test
    void oneThatABucketWillNotGiveIsPassedOver() {
        String cold = backUp(NOON, NOON);
        String later = backUp(NOON.plusSeconds(1), NOON.plusSeconds(1));
        Disk bucket = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("open")
                            && arguments[0].toString().startsWith(cold)) {
                        throw new UncheckedIOException(new IOException("403 InvalidObjectState"));
                    }
                    return method.getName().equals("canChangeFiles")
                            ? false
                            : method.invoke(new FolderDisk(archive), arguments);
                });
        BackupShelf shelf = new BackupShelf(bucket);

        assertThat(shelf.finished()).extracting(BackupShelf.Item::path).containsExactly(later);
        assertThat(shelf.unreadable(shelf.finished())).containsExactly(cold);
    }

    private List<BackupShelf.Item> finished() {
        return new BackupShelf(new FolderDisk(archive)).finished();
    }

    private String backUp(Instant named, Instant reached) {
        String path = BackupShelf.path(BackupShelf.name(named));
        long stamp = Stamp.at(ChronoUnit.MICROS.between(Instant.EPOCH, reached));
        new Manifest(stamp, stamp, List.of(), true).write(new Folder(new FolderDisk(archive), path, 7));
        return path;
    }
}
