package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FieldsTest {
    private record Tag(int tag) implements Field {}

    @Property
    void aBlockIsAMapWhoseBytesDependOnlyOnItsContents(@ForAll long seed) {
        Random random = new Random(seed);
        Map<Integer, Object> model = new TreeMap<>();
        Fields fields = Fields.NONE;
        for (int step = random.nextInt(30); step > 0; step--) {
            int tag = random.nextInt(6) * 37;
            if (random.nextBoolean()) {
                long number = random.nextInt(3) == 0 ? 0 : random.nextLong() >> random.nextInt(64);
                fields = fields.with(new Tag(tag), number);
                model.put(tag, number);
            } else {
                byte[] bytes = new byte[random.nextInt(3) * 70];
                random.nextBytes(bytes);
                fields = fields.with(new Tag(tag), bytes);
                model.put(tag, bytes);
            }
        }

        Fields read = Fields.readAny(Decoder.of(bytes(fields)));
        Fields inOrder = Fields.NONE;
        for (Map.Entry<Integer, Object> entry : model.entrySet()) {
            Tag tag = new Tag(entry.getKey());
            assertThat(read.number(tag)).isEqualTo(entry.getValue() instanceof Long number ? (long) number : 0L);
            assertThat(read.bytes(tag)).isEqualTo(entry.getValue() instanceof byte[] bytes ? bytes : new byte[0]);
            inOrder = entry.getValue() instanceof Long number
                    ? inOrder.with(tag, number)
                    : inOrder.with(tag, (byte[]) entry.getValue());
        }
        assertThat(bytes(inOrder)).isEqualTo(bytes(fields));
        assertThat(read.number(new Tag(1))).isZero();
    }

    @Property(tries = 20_000)
    void anyBytesAreRefusedOrAreWhatWouldBeWritten(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] block = new byte[random.nextInt(8)];
        for (int i = 0; i < block.length; i++) {
            block[i] = (byte) (random.nextInt(6) | (random.nextInt(6) == 0 ? 0x80 : 0));
        }
        Fields read;
        try {
            read = Fields.readAny(new Decoder().wrap(new Encoder().blob(block)));
        } catch (MalformedException _) {
            return;
        }
        Fields[] rebuilt = {Fields.NONE};
        var _ = read.all((tag, holdsBytes) -> {
            Tag field = new Tag(tag);
            rebuilt[0] =
                    holdsBytes ? rebuilt[0].with(field, read.bytes(field)) : rebuilt[0].with(field, read.number(field));
            return true;
        });
        assertThat(rebuilt[0]).isEqualTo(read);
    }

    @Example
    void anUnknownTagStopsAProcessAndIsDroppedByAClient() {
        Fields known = Fields.NONE.with(new Tag(1), 5);
        byte[] later = bytes(known.with(new Tag(2), new byte[] {1, 2}).with(new Tag(900), -1));

        assertThatThrownBy(() -> Fields.read(Decoder.of(later), "a pair", 2))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessage("this release does not know field 2 of a pair; run the release that wrote it");
        assertThat(Fields.read(Decoder.lenient().wrap(later, 0, later.length), "a pair", 2))
                .isEqualTo(known);
    }

    @Example
    void aBlockHasALimitAtBothEnds() {
        byte[] most = new byte[Fields.MAX_BYTES - 3];
        Fields full = Fields.NONE.with(new Tag(0), most);
        assertThat(Fields.readAny(Decoder.of(bytes(full)))).isEqualTo(full);

        byte[] more = Arrays.copyOf(most, most.length + 1);
        assertThatThrownBy(() -> Fields.NONE.with(new Tag(0), more)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> Fields.readAny(new Decoder()
                        .wrap(new Encoder().blob(new Encoder().u8(1).blob(more)))))
                .hasMessageContaining("longer than 2048 bytes");
    }

    private static byte[] bytes(Fields fields) {
        Encoder out = new Encoder();
        fields.write(out);
        return out.toArray();
    }
}
