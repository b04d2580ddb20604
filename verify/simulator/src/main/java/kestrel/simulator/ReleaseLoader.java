package kestrel.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Map;
import kestrel.platform.Platform;

/**
 * Loads an earlier release from its jars, on this release's {@link Platform}. The two releases find each other's types and
 * members by name, so whatever they share and this release has renamed gets its new name as it loads.
 */
final class ReleaseLoader extends URLClassLoader {
    /** The names of release 0.6.0, and today's. */
    private static final Map<String, String> RENAMED = Map.of(
            "kestrel/platform/Partner",
            "kestrel/platform/OffloadThread",
            "newPartner",
            "newOffloadThread",
            "kestrel/pipeline/health/Wholeness",
            "kestrel/pipeline/health/ReplicaIntegrity",
            "kestrel/pipeline/health/Sickness",
            "kestrel/pipeline/health/Degradation",
            "sickness",
            "degradation",
            "wholeness",
            "integrity",
            "WHOLE",
            "VERIFIED",
            "FOUND_SICK",
            "FOUND_DEGRADED",
            "SICK_LEADER_REPLACED",
            "DEGRADED_LEADER_REPLACED");

    ReleaseLoader(List<URL> jars) {
        super(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (name.startsWith(Platform.class.getPackageName() + ".")) {
            return Platform.class.getClassLoader().loadClass(name);
        }
        if (!name.startsWith("kestrel.")) {
            return super.findClass(name);
        }
        String path = name.replace('.', '/') + ".class";
        try (InputStream file = getResourceAsStream(findResource(path) != null ? path : oldName(path))) {
            if (file == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = withNewNames(file.readAllBytes());
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    /** A class file holds each name once, in its constant pool, and refers to it by index. So only those entries change. */
    private static byte[] withNewNames(byte[] classFile) {
        String bytes = new String(classFile, ISO_8859_1);
        for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
            if (entry instanceof Utf8Entry constant) {
                String old = constant.stringValue();
                String renamed = newName(old);
                if (!renamed.equals(old)) {
                    bytes = bytes.replace(poolEntry(old), poolEntry(renamed));
                }
            }
        }
        return bytes.getBytes(ISO_8859_1);
    }

    private static String poolEntry(String ascii) {
        return "" + (char) PoolEntry.TAG_UTF8 + (char) (ascii.length() >> 8) + (char) (ascii.length() & 0xFF) + ascii;
    }

    /** A type's name is also replaced within descriptors. A member's name must be the whole text. */
    private static String newName(String text) {
        for (Map.Entry<String, String> names : RENAMED.entrySet()) {
            if (names.getKey().contains("/") || names.getKey().equals(text)) {
                text = text.replace(names.getKey(), names.getValue());
            }
        }
        return text;
    }

    private static String oldName(String text) {
        for (Map.Entry<String, String> names : RENAMED.entrySet()) {
            text = text.replace(names.getValue(), names.getKey());
        }
        return text;
    }
}
