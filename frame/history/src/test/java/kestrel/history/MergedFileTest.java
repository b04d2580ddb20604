package kestrel.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import kestrel.log.Folder;
import kestrel.protocol.Encoder;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

class MergedFileTest {
    private static final String PATH = "index/file";

    private final SimDisk disk = new SimDisk(new Random(1));
    private final Drafts drafts = new Drafts(new Folder(disk, "index", 7), "twin", _ -> true);
    private final Random random = new Random(1);

    @Test
    void farMoreRowsThanFitInMemoryComeBackInOrderAndAddedUp() {
        TreeMap<Row, Row> expected = new TreeMap<>(Row::compareKeys);
        new Merger(0).mergeRows(drafts, PATH, sink -> {
            for (int i = 0; i < 50_000; i++) {
                Row row = anyRow();
                expected.merge(row, new Row().copy(row), Row::add);
                sink.accept(row);
            }
            return new Encoder().text("head");
        });

        List<String> read = new ArrayList<>();
        try (MergedFile file = MergedFile.open(drafts.folder(), PATH)) {
            assertThat(file.head().text()).isEqualTo("head");
            while (file.next()) {
                read.add(describe(file.row));
            }
        }
        assertThat(read)
                .isEqualTo(
                        expected.values().stream().map(MergedFileTest::describe).toList());
        assertThat(disk.files("index")).containsExactly(PATH);
    }

    @Test
    void keysAreFoundInAFileOfMoreBlocksThanItsDirectoryLists() {
        long rows = 2_500_000;
        long step = Long.MAX_VALUE / rows;
        drafts.store(PATH, draft -> {
            MergedFileWriter out = new MergedFileWriter(draft, drafts.folder(), PATH, new Encoder());
            Row row = new Row();
            for (long i = 0; i < rows; i++) {
                row.key(Row.Kind.RETIRED_BATCH, i * step, -1).parts = 1 + (int) (i % 255);
                out.add(row);
            }
            out.end();
            assertThat(draft.size()).isGreaterThan(2400L * MergedFile.BLOCK_BYTES);
        });

        try (MergedFile file = MergedFile.open(drafts.folder(), PATH)) {
            for (long i = 0; i < rows; i += 4999) {
                assertThat(file.partsWith(Row.Kind.RETIRED_BATCH, i * step, -1, _ -> true))
                        .isEqualTo(1 + i % 255);
                assertThat(file.partsWith(Row.Kind.RETIRED_BATCH, i * step, 0, _ -> true))
                        .isZero();
            }
        }
    }

    @Test
    void damageToAnyByteIsNoticed() {
        new Merger(0).mergeRows(drafts, PATH, sink -> {
            for (int i = 0; i < 20; i++) {
                sink.accept(anyRow());
            }
            return new Encoder().text("head");
        });

        for (int at = disk.readAll(PATH).length - 1; at >= 0; at--) {
            disk.flipBit(PATH, at, at % Byte.SIZE);
            assertThatThrownBy(() -> {
                        try (MergedFile file = MergedFile.open(drafts.folder(), PATH)) {
                            file.next();
                        }
                    })
                    .isInstanceOf(MergedFile.Damaged.class);
            disk.flipBit(PATH, at, at % Byte.SIZE);
        }
    }

    private Row anyRow() {
        Row row = switch (random.nextInt(3)) {
            case 0 -> new Row().key(Row.Kind.RETIRED_BATCH, random.nextLong(), random.nextLong());
            case 1 ->
                new Row()
                        .key(Row.Kind.ACCOUNT, random.nextInt(5000) * (random.nextBoolean() ? 1 : 1L << 30), 0)
                        .withId(random.nextLong());
            default ->
                new Row()
                        .key(Row.Kind.SUM, random.nextInt(5000), random.nextInt(4) * 200L)
                        .withSum(random.nextInt());
        };
        row.parts = row.kind == Row.Kind.SUM ? 0 : 1 << random.nextInt(Span.FAN_OUT);
        return row;
    }

    private static String describe(Row row) {
        return List.of(row.kind, row.first, row.second, row.parts, row.low, row.high)
                .toString();
    }
}
