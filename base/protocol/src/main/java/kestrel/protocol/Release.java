package kestrel.protocol;

/**
 * What a process has installed, which can be ahead of what is active.
 *
 * @param latestRules the {@link Rulebook#version} of the last that it knows
 */
public record Release(String name, int latestRules) {
    /** Its name is the build's version, as a test checks. */
    public static final Release THIS = new Release("0.8.0-SNAPSHOT", Rulebook.LATEST.version());

    public void write(Encoder out) {
        out.text(name).varint(latestRules);
    }

    public static Release read(Decoder in) {
        return new Release(in.text(), in.count());
    }
}
