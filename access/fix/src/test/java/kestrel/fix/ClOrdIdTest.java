package kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.TextIds;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Holds the reused bytes against plain strings, whose ids and checks earlier releases have stored. */
class ClOrdIdTest {
    @Property(tries = 50)
    void aReusedTextIsWhatItsStringIs(@ForAll long seed) {
        Random random = new Random(seed);
        ClOrdId name = new ClOrdId();
        ClOrdId before = new ClOrdId();
        ClOrdId read = new ClOrdId();
        String last = "";
        for (int i = 0; i < 200; i++) {
            String text = last.substring(0, random.nextInt(Math.min(last.length(), 40) + 1)) + ending(random);
            name.set(text);

            assertThat(name.id()).isEqualTo(TextIds.of(text));
            assertThat(name.stringHash()).isEqualTo(text.hashCode());
            assertThat(name.isLabel()).isEqualTo(RequestOptions.isLabel(text));
            assertThat(name.isSameAs(before)).isEqualTo(text.equals(last));

            Encoder stored = new Encoder();
            name.writeLike(before, stored);
            assertThat(stored.toArray()).isEqualTo(difference(text, last));
            read.readLike(before, new Decoder().wrap(stored));
            assertThat(read.toString()).isEqualTo(text);
            assertThat(read.id()).isEqualTo(name.id());

            before.set(name);
            last = text;
        }
    }

    @Property(tries = 200)
    void aNumberIsItsOwnText(@ForAll long drawn) {
        long number = Math.max(1, drawn & Long.MAX_VALUE);

        assertThat(new ClOrdId().set("longer than any number is").setNumber(number))
                .hasToString(Long.toString(number));
    }

    private static String ending(Random random) {
        int kind = random.nextInt(3);
        StringBuilder text = new StringBuilder();
        for (int left = random.nextInt(21); left > 0; left--) {
            text.append((char) (kind == 0 ? '0' + random.nextInt(10) : random.nextInt(kind == 1 ? 127 : 256)));
        }
        return text.toString();
    }

    /** As release 0.7.0 stores it. */
    private static byte[] difference(String text, String like) {
        int shared = 0;
        while (shared < Math.min(text.length(), like.length()) && text.charAt(shared) == like.charAt(shared)) {
            shared++;
        }
        Encoder out = new Encoder();
        return (shared == text.length() ? out.u8(shared) : out.u8(shared | 0x80).ascii(text.substring(shared)))
                .toArray();
    }
}
