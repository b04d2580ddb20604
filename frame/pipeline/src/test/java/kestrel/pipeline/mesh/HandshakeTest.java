package kestrel.pipeline.mesh;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import kestrel.pipeline.Rig;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;
import kestrel.protocol.UnknownFormatException;
import org.junit.jupiter.api.Test;

class HandshakeTest {
    private final Handshake end =
            new Handshake(Rig.spec(), VersionRange.from(Rulebook.LATEST), new SplittableRandom(1));

    @Test
    void anAcceptorNamesTheVersionThatItDoesNotKnow() {
        assertThatThrownBy(() -> end.challenge(new Decoder().wrap(new Encoder().varint(99)), "a"))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContaining("format version 99");
    }

    @Test
    void aDialerLearnsWhyItWasRefused() {
        Decoder refusal = new Decoder().wrap(Handshake.refusal());
        refusal.blob();
        long own = refusal.varint();

        assertThatThrownBy(() -> end.proof(
                        new Decoder().wrap(new Encoder().blob(new Encoder()).varint(own + 1))))
                .hasMessageContaining("format version " + (own + 1) + ", and this release reads version " + own);
    }
}
