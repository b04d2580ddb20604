package kestrel.fix.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Holds the one-pass parser to the general parser and the validator. */
class ShapesTest {
    /**
     * The first three have the order of fields of QuickFIX, which sorts header and body by tag. The others are in the styles of other
     * engines: the standard's order, finer times, routing fields, parties, an instrument's second id, and private tags.
     */
    private static final List<String> MESSAGES = List.of(
            "35=D|34=12|49=FIRM|52=20300131-12:00:00.007|56=KESTREL|1=7|11=ORD-20300131-0000042|21=1|38=0.5|40=2|44=101.25|54=1"
                    + "|55=BTC-USD|59=1|60=20300131-12:00:00.006",
            "35=F|34=13|49=FIRM|52=20300131-12:00:00.008|56=KESTREL|11=ORD-20300131-0000043|38=0.5|41=ORD-20300131-0000042|54=1"
                    + "|55=BTC-USD|60=20300131-12:00:00",
            "35=G|34=14|43=Y|49=FIRM|52=20300131-12:00:01.000|56=KESTREL|122=20300131-12:00:00.009|11=b|18=6|37=4503599627370999"
                    + "|38=1|40=2|41=a|44=100|54=2|55=BTC-USD|60=20300131-12:00:00.009",
            "35=D|49=FIRM|56=KESTREL|34=000015|50=desk 4|142=US,NY|52=20300131-12:00:00.007123|369=11"
                    + "|11=1b4e28ba-2fa1-11d2-883f-0016d3cca427|453=2|448=T1|447=D|452=11|802=1|523=x|803=4|448=F|447=C|452=1|1=7"
                    + "|55=ETH-USD|48=ETH-USD|22=8|167=FOR|54=2|60=20300131-12:00:00.007001|38=3|40=1|15=ETH|528=P|58=a=b",
            "35=D|49=FIRM|56=KESTREL|34=16|52=20300131-23:59:60.000000001|11=9|55=BTC-USD|54=1|60=20300131-23:59:59.999999999|38=1"
                    + "|40=4|44=-1.|99=.5|59=6|126=20320229-00:00:00|229=20300131|18=6 G|9003=2|7928=algo|20001=x|20001=y",
            "35=G|49=FIRM|56=KESTREL|34=17|52=20300131-12:00:00|97=N|41=9|11=10|453=0|55=BTC-USD|200=203003|60=20300131-12:00:00|38=2"
                    + "|40=2|44=3");

    private static final String WITH_DATA = MESSAGES.getFirst() + "|354=3|355=abc";
    private static final String LIKELY_CHARACTERS = "|=0123456789-.:DFGYN ";

    private final Wire wire = new Wire();

    @Test
    void anEnginesSecondMessageOfEachShapeTakesOnePass() {
        Shapes shapes = new Shapes();
        MESSAGES.forEach(message -> assertThat(takesOnePass(message, shapes)).isFalse());

        MESSAGES.forEach(message -> assertThat(takesOnePass(message.replace("|11=", "|11=more"), shapes))
                .as(message)
                .isTrue());
    }

    @Test
    void aMessageWithADataFieldNeverDoes() {
        Shapes shapes = new Shapes();
        takesOnePass(WITH_DATA, shapes);

        assertThat(takesOnePass(WITH_DATA, shapes)).isFalse();
    }

    @Test
    void endlessShapesTakeBoundedMemoryAndLeaveRoomForTheUsualOne() {
        Shapes shapes = new Shapes();
        for (int tag = 5000; tag < 6000; tag++) {
            takesOnePass(MESSAGES.getFirst().replace("|1=7|", "|" + tag + "=x|"), shapes);
            assertThat(shapes.nodes()).isLessThanOrEqualTo(Shapes.MAX_NODES);
        }
        takesOnePass(MESSAGES.getFirst(), shapes);

        assertThat(takesOnePass(MESSAGES.getFirst(), shapes)).isTrue();
    }

    @Property(tries = 300)
    void anyMessageHasTheSameFieldsAndTheSameVerdictWhateverWasLearnt(@ForAll long seed) {
        Random random = new Random(seed);
        Shapes shapes = new Shapes();
        List<String> sources = new ArrayList<>(MESSAGES);
        sources.add(WITH_DATA);
        for (int i = 0; i < 300; i++) {
            String source = sources.get(random.nextInt(sources.size()));
            String message = random.nextInt(3) == 0 ? source : altered(source, random);

            String general = reading(message, null);
            assertThat(reading(message, shapes)).as(message).isEqualTo(general);
            if (general.endsWith("valid") && random.nextInt(10) == 0) {
                sources.add(message);
            }
        }
    }

    private static String altered(String message, Random random) {
        List<String> fields = new ArrayList<>(List.of(message.split("\\|", -1)));
        int index = random.nextInt(fields.size());
        String field = fields.get(index);
        String opening = field.substring(0, field.indexOf('=') + 1);
        List<String> others =
                List.of(MESSAGES.get(random.nextInt(MESSAGES.size())).split("\\|", -1));
        String other = others.get(random.nextInt(others.size()));
        switch (random.nextInt(10)) {
            case 0 -> fields.remove(index);
            case 1 -> fields.add(index, random.nextBoolean() ? field : other);
            case 2 -> Collections.swap(fields, index, random.nextInt(fields.size()));
            case 3 -> fields.subList(Math.max(1, index), fields.size()).clear();
            case 4 -> fields.set(index, opening + other.substring(other.indexOf('=') + 1));
            case 5 -> fields.set(index, opening + "1".repeat(random.nextBoolean() ? 0 : 510 + random.nextInt(4)));
            case 6 -> fields.set(index, opening + (char) random.nextInt(256));
            default -> {
                int at = random.nextInt(field.length() + 1);
                char character = LIKELY_CHARACTERS.charAt(random.nextInt(LIKELY_CHARACTERS.length()));
                fields.set(
                        index,
                        field.substring(0, at)
                                + character
                                + field.substring(Math.min(field.length(), at + random.nextInt(2))));
            }
        }
        return String.join("|", fields);
    }

    /** All that a session can see of the message. */
    private String reading(String message, @Nullable Shapes shapes) {
        StringBuilder seen = new StringBuilder();
        try {
            Fields fields = shapes == null ? wire.parse(frame(message)) : wire.parse(frame(message), shapes);
            if (fields == null) {
                return "garbled";
            }
            for (int index = 0; index < fields.count(); index++) {
                seen.append(fields.tagAt(index)).append('=').append(fields.valueAt(index));
            }
            Stream.of(1, 11, 41, 448, 9003).forEach(tag -> seen.append(fields.asSent(tag)));
            if (shapes == null) {
                Validator.check(fields);
            } else {
                shapes.check(fields);
            }
            return seen + "valid";
        } catch (InvalidField e) {
            return seen + " " + e.tag + " " + e.fault;
        } catch (Oversized _) {
            return "oversized";
        }
    }

    private boolean takesOnePass(String valid, Shapes shapes) {
        Fields fields = requireNonNull(wire.parse(frame(valid), shapes));
        shapes.check(fields);
        return fields.isValidated();
    }

    static ByteBuffer frame(String message) {
        String body = message.replace('|', '\u0001') + '\u0001';
        String head = "8=FIX.4.4\u00019=" + body.length() + '\u0001' + body;
        String trailer =
                String.format(Locale.ROOT, "10=%03d\u0001", head.chars().sum() % 256);
        return ByteBuffer.wrap((head + trailer).getBytes(ISO_8859_1));
    }
}
