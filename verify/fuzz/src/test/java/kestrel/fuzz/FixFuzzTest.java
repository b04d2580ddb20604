package kestrel.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.Framer;
import kestrel.fix.wire.InvalidField;
import kestrel.fix.wire.Oversized;
import kestrel.fix.wire.Validator;
import kestrel.fix.wire.Wire;
import kestrel.protocol.MalformedException;
import org.junit.jupiter.params.provider.MethodSource;

class FixFuzzTest {
    private static final String ORDER =
            ("35=D|49=F|56=KESTREL|34=2|52=20270105-12:00:00.000|11=a|453=1|448=P|447=D|55=X"
                            + "|54=1|60=20270105-12:00:00|38=1|40=2|44=10.5|354=3|355=a|b|")
                    .replace('|', '\u0001');
    private static final int[] READ_TAGS = {11, 34, 38, 44, 52, 54, 55, 60};

    private final Wire wire = new Wire();

    static Stream<byte[]> bodies() {
        return mutations(ORDER);
    }

    static Stream<byte[]> streams() {
        return mutations(frame(ORDER) + frame(ORDER));
    }

    /** The body gets a true length and checksum, so that the search gets past them. */
    @MethodSource("bodies")
    @FuzzTest(maxDuration = Fuzzing.DURATION)
    void body(byte @NotNull [] input) {
        String body = new String(input, ISO_8859_1) + '\u0001';
        Fuzzing.decode(input, _ -> {
            Framer framer = new Framer();
            framer.add(Unpooled.copiedBuffer(frame(body), ISO_8859_1));
            ByteBuffer frame = framer.next();
            Fields message = frame == null ? null : wire.parse(frame);
            if (message != null && isSound(message) && message.type() == 'D') {
                for (int tag : READ_TAGS) {
                    // No value is made up, as when another tag passes for this one.
                    assertThat(body)
                            .contains(message.has(tag) ? "\u0001" + tag + "=" + message.text(tag) + '\u0001' : "");
                }
                assertThat(message.micros(60)).isLessThan(Long.MAX_VALUE);
            }
        });
    }

    /** Whatever came before, and however it was cut into reads, the framer holds little and finds later messages. */
    @MethodSource("streams")
    @FuzzTest(maxDuration = Fuzzing.DURATION)
    void stream(byte @NotNull [] input) {
        int copies = Framer.MAX_BODY_BYTES / ORDER.length() + 2;
        byte[] bytes = (new String(input, ISO_8859_1) + frame(ORDER).repeat(copies)).getBytes(ISO_8859_1);
        int readBytes = 1 + input.length % 97;
        Framer framer = new Framer();
        List<String> frames = new ArrayList<>();
        try {
            for (int at = 0; at < bytes.length; at += readBytes) {
                framer.add(Unpooled.wrappedBuffer(bytes, at, Math.min(readBytes, bytes.length - at)));
                for (ByteBuffer frame = framer.next(); frame != null; frame = framer.next()) {
                    Fields message = wire.parse(frame);
                    frames.add(
                            message != null && isSound(message)
                                    ? ISO_8859_1.decode(frame).toString()
                                    : "");
                }
                assertThat(framer.waitingBytes()).isLessThan(Framer.MAX_BODY_BYTES + 32);
            }
            assertThat(frames).last().isEqualTo(frame(ORDER));
        } catch (MalformedException | Oversized refusal) {
            assertThat(Objects.requireNonNull(refusal.getMessage())).containsAnyOf("BeginString", "at most");
        }
    }

    private static boolean isSound(Fields message) {
        try {
            Validator.check(message);
            return true;
        } catch (InvalidField _) {
            return false;
        }
    }

    private static String frame(String body) {
        String head = "8=FIX.4.4\u00019=" + body.length() + '\u0001' + body;
        return head + String.format(Locale.ROOT, "10=%03d\u0001", head.chars().sum() % 256);
    }

    private static Stream<byte[]> mutations(String sound) {
        SplittableRandom random = new SplittableRandom(1);
        String likely = "\u0001=0123456789>-.";
        return Stream.generate(() -> {
                    StringBuilder text = new StringBuilder(sound.substring(0, sound.length() - 1));
                    for (int edits = random.nextInt(3); edits > 0; edits--) {
                        int at = random.nextInt(text.length());
                        text.replace(at, at + random.nextInt(3), "" + likely.charAt(random.nextInt(likely.length())));
                    }
                    return text.toString().getBytes(ISO_8859_1);
                })
                .limit(100);
    }
}
