package kestrel.replication.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import kestrel.log.Folder;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.protocol.Words;

/**
 * What a witness holds for one pair of sites: a file that says that it is their witness, and for each attachment that is over, a file
 * that says how it ended. Those are written once, so of a detach and a promotion only one can succeed.
 *
 * <p>Every call blocks, and throws {@code UncheckedIOException} while the witness cannot be reached.
 */
public final class WitnessFiles {
    private static final String MARK = "witness.txt";
    private static final String VERDICT = ".verdict";
    private static final int MOST_BYTES = 64;
    /** After every real attachment. */
    private static final long LAST = 999_999_999_999_999_999L;

    static final long AFTER_PROMOTION = LAST - 1;

    enum Verdict {
        NONE,
        DETACHED,
        PROMOTED,
        /** A restored venue has taken the place of both sites. */
        RESTORED
    }

    /** How the latest attachment that is over ended. */
    record Word(long attachment, Verdict verdict) {
        static final Word NONE = new Word(0, Verdict.NONE);
    }

    private final Disk disk;
    private final Folder folder;
    private final String draft;

    /** No other user of the witness may have the same {@code writer}. */
    public WitnessFiles(Disk disk, long pairing, String writer) {
        this.disk = disk;
        folder = new Folder(disk, "sites-" + HexFormat.of().toHexDigits(pairing), 0);
        draft = folder.file(writer + ".partial");
    }

    Word begin() {
        String text = "Two sites of a Kestrel venue ask here which may trade. Change nothing.";
        var _ = putIfAbsent(folder.file(MARK), text);
        if (putIfAbsent(folder.file(MARK), text)) {
            throw new UncheckedIOException("its storage lets one writer replace another's file", new IOException(MARK));
        }
        return read();
    }

    /** One listing shows both that the storage is there and that nobody has been promoted. */
    Word read() {
        List<String> names = disk.listAfresh(folder.path());
        if (!names.contains(MARK)) {
            throw new UncheckedIOException(folder.file(MARK) + " is not there", new IOException(MARK));
        }
        return names.stream()
                .filter(name -> name.matches("00[0-9]{18}\\" + VERDICT))
                .max(Comparator.naturalOrder())
                .map(name -> read(Long.parseLong(name.substring(0, name.indexOf('.')))))
                .orElse(Word.NONE);
    }

    /** Ends an attachment in the wanted way, unless it is over already. */
    Word settle(long attachment, Verdict wanted) {
        if (read().attachment < attachment) {
            var _ = putIfAbsent(folder.numbered(attachment, VERDICT), Words.of(wanted));
        }
        return read();
    }

    /** What release 0.6.0 wrote when a restored venue opened. Tests of the sites' obedience to it use this. */
    public void endBothSites() {
        var _ = settle(LAST, Verdict.RESTORED);
    }

    private Word read(long attachment) {
        String path = folder.numbered(attachment, VERDICT);
        byte[] bytes = new byte[MOST_BYTES];
        String text;
        try (DiskFile file = disk.open(path)) {
            text = new String(bytes, 0, file.read(0, bytes, 0, bytes.length), UTF_8).strip();
        }
        // Its writer may have stopped before it made the name durable.
        folder.sync();
        return Stream.of(Verdict.DETACHED, Verdict.PROMOTED, Verdict.RESTORED)
                .filter(verdict -> Words.of(verdict).equals(text))
                .map(verdict -> new Word(attachment, verdict))
                .findAny()
                .orElseThrow(() -> new UncheckedIOException(path + " is damaged", new IOException(text)));
    }

    private boolean putIfAbsent(String path, String line) {
        byte[] text = (line + "\n").getBytes(UTF_8);
        // A rename that was interrupted may have left the draft as a second name of a verdict.
        disk.delete(draft);
        try (DiskFile file = disk.create(draft)) {
            file.write(0, text, 0, text.length);
            file.sync();
        }
        boolean isPut = disk.renameIfAbsent(draft, path);
        if (!isPut) {
            disk.delete(draft);
        }
        folder.sync();
        return isPut;
    }
}
