package kestrel.peers;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Properties;

/** A peer's settings. They are kept in resource files and take effect as system properties, which Aeron reads itself. */
public final class Tuning {
    private Tuning() {}

    /** Later files win over earlier ones, and the trial's own settings over all. */
    public static void apply(Trial trial, String... files) {
        Properties properties = System.getProperties();
        for (String file : files) {
            try (InputStream in = Tuning.class.getResourceAsStream(file + ".properties")) {
                properties.load(Objects.requireNonNull(in, file));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        properties.putAll(trial.settings());
    }

    public static int number(String name) {
        return Integer.parseInt(Objects.requireNonNull(System.getProperty(name), name));
    }
}
