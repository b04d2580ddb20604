package kestrel.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Linux's table of mounts, as {@code /proc/self/mountinfo} has it. */
record MountTable(List<Mount> mounts) {
    /** @param root the folder of the device that appears at the point */
    record Mount(String id, String parent, String device, String root, String point, String type) {}

    static MountTable read() throws IOException {
        return parse(new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), StandardCharsets.UTF_8));
    }

    /** Of all that is mounted at a real path or on the way to it, but for the root. Any of them may cover the others. */
    List<String> typesAlong(Path path) {
        return mounts.stream()
                .filter(mount -> (path + "/").startsWith(mount.point + "/"))
                .map(Mount::type)
                .toList();
    }

    static MountTable parse(String text) {
        return new MountTable(text.lines()
                .map(line -> line.split(" ", -1))
                .map(fields -> new Mount(
                        fields[0],
                        fields[1],
                        fields[2],
                        unescape(fields[3]),
                        unescape(fields[4]),
                        fields[List.of(fields).indexOf("-") + 1]))
                .toList());
    }

    /** A folder that is bound onto itself, as systemd does with each of {@code ReadWritePaths}, is no storage. */
    boolean hasStorageAt(Path point) {
        return mounts.stream().anyMatch(mount -> mount.point.equals(point.toString()) && !showsWhatItCovers(mount));
    }

    private boolean showsWhatItCovers(Mount mount) {
        return mounts.stream()
                .anyMatch(below -> below.id.equals(mount.parent)
                        && !below.equals(mount)
                        && below.device.equals(mount.device)
                        && mount.point.startsWith(below.point)
                        && Path.of(below.root, mount.point.substring(below.point.length()))
                                .equals(Path.of(mount.root)));
    }

    private static String unescape(String path) {
        return path.replace("\\040", " ");
    }
}
