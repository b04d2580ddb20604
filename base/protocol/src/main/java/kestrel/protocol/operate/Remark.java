package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;

/** Records an action that changes no configuration, such as a restart, under the key of whoever took it. */
public record Remark(String text) implements Operation {

    static Remark read(Decoder in) {
        return new Remark(in.text());
    }

    @Override
    public Kind kind() {
        return Kind.REMARK;
    }

    @Override
    public void writeFields(Encoder out) {
        out.text(text);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(
                text.matches("[a-z][A-Za-z0-9 ,.:_-]{0,199}"),
                "a remark is up to 200 letters, digits and plain punctuation");
        return venue;
    }

    @Override
    public String describe(Listing listing) {
        return text;
    }
}
