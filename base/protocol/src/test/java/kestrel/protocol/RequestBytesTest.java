package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import net.jqwik.api.Example;

/** Release 0.6.0 wrote these bytes, and its gateways, clients and logs are still read. */
class RequestBytesTest {
    private static final String SENT =
            "87071283808080c08741026405084f52442d303030324d63371f00868080805002f9ffffff0f04f7ffffff0f060109054f52442d310a011404";
    private static final String ACCEPTED = "87071283808080c0874002640500084f52442d303030324d630909054f52442d311404";

    @Example
    void aFixReplaceIsSentAsBefore() {
        assertThat(again(SENT, RequestCodec.forSent(), RequestCodec.forSent())).isEqualTo(SENT);
    }

    @Example
    void itIsLoggedAsBeforeWithoutWhatOnlyFundsNeeds() {
        assertThat(again(SENT, RequestCodec.forSent(), RequestCodec.forAccepted()))
                .isEqualTo(ACCEPTED);
        assertThat(again(ACCEPTED, RequestCodec.forAccepted(), RequestCodec.forAccepted()))
                .isEqualTo(ACCEPTED);
    }

    private static String again(String hex, RequestCodec reader, RequestCodec writer) {
        Decoder in = Decoder.of(HexFormat.of().parseHex(hex));
        Request request = new Request();
        reader.read(in.u8(), in, request);
        Encoder out = new Encoder();
        writer.write(new Request().copyFrom(request), out);
        return HexFormat.of().formatHex(out.toArray());
    }
}
