package kestrel.apis;

import kestrel.protocol.Key;

/** A key, with the secret that proved it. */
public record Login(Key key, String secret) {
    /** Leaves the secret out. */
    @Override
    public String toString() {
        return key.id();
    }
}
