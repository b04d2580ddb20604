package kestrel.protocol.operate;

import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.Words;

/** Adds a key. An id is never used twice, so it names one holder in every log. */
public record IssueKey(Key key) implements Operation {
    static IssueKey read(Decoder in) {
        return new IssueKey(Key.read(in));
    }

    @Override
    public Kind kind() {
        return Kind.ISSUE_KEY;
    }

    @Override
    public Rulebook since() {
        return key.access() == Key.Access.RISK ? Rulebook.V0_6 : Operation.super.since();
    }

    @Override
    public void writeFields(Encoder out) {
        key.write(out);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(Key.isId(key.id()), Key.ID_RULE);
        Declined.unless(venue.key(key.id()) == null, "a key named " + key.id() + " has been issued before");
        Declined.unless(key.secretHash().matches("[0-9a-f]{64}") && !key.revoked(), "a key needs its secret's SHA-256");
        Declined.unless(
                key.firstAccount() >= 0 && key.firstAccount() <= key.lastAccount(),
                "a key's first account is from 0 to its last");
        return venue.withKeys(
                Stream.concat(venue.keys().stream(), Stream.of(key)).toList());
    }

    @Override
    public String describe(Listing listing) {
        return "issue key %s: %s, accounts %s to %s, %s"
                .formatted(
                        key.id(),
                        Words.of(key.access()),
                        key.firstAccount(),
                        key.lastAccount(),
                        key.allowance().describe());
    }

    @Override
    public Operation withoutSecrets() {
        return new IssueKey(key.withoutHash());
    }
}
