package kestrel.simulator;

import java.io.IOException;
import java.net.URL;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Rulebook;

/** The release before this one, loaded from its own jars. The two share only the interfaces of the simulated machine. */
public record PreviousRelease(Program.Installation installation, Rulebook rulebook) {
    /** Fails with an {@link IllegalArgumentException} unless the folder has the jars of a release with earlier rules. */
    public static PreviousRelease load(Path lib) throws IOException {
        List<URL> jars = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(lib, "*.jar")) {
            for (Path jar : files) {
                jars.add(jar.toUri().toURL());
            }
        }
        ClassLoader loader = new ReleaseLoader(jars);
        PreviousRelease release = new PreviousRelease(
                (Program.Installation) constant(loader, NodeProgram.class, "INSTALLATION"),
                (Rulebook) constant(loader, Rulebook.class, "LATEST"));
        if (release.rulebook.includes(Rulebook.LATEST)) {
            throw new IllegalArgumentException("that release has the same rules as this one");
        }
        return release;
    }

    private static Object constant(ClassLoader loader, Class<?> owner, String name) {
        try {
            Object value = loader.loadClass(owner.getName()).getField(name).get(null);
            return new Crossing(loader, PreviousRelease.class.getClassLoader()).carry(value);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("it has no jars of an earlier release, from 0.6.0 on", e);
        }
    }
}
