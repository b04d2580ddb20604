package kestrel.runtime;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Linux's table of mounts, as {@code /proc/self/mountinfo} has it. */
record MountTable(List<Mount> mounts) {
    /** @param root the folder of the device that appears at the point */
    record Mount(String id, String parent, String device, String root, String point, String type, String source) {
        /** The same on every machine that mounts the server by that name, whichever user logs in, and whichever folder is mounted. */
        String addressOf(Path path) {
            int colon = source.indexOf(":/");
            String server = (colon < 0 ? source : source.substring(0, colon)).replaceFirst("^[^/]*@", "");
            String exported = colon < 0 ? "/" : source.substring(colon + 1);
            return server + ":"
                    + Path.of(exported, root, Path.of(point).relativize(path).toString());
        }
    }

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

    /** The mount that shows a real path. Of two at one point, the later covers the earlier. */
    Optional<Mount> showing(Path path) {
        return mounts.stream()
                .filter(mount -> path.startsWith(mount.point))
                .reduce((one, next) -> next.point.length() >= one.point.length() ? next : one);
    }

    /** Where the folder with an {@link Mount#addressOf address} would show, unless it is covered. */
    List<Path> pathsTo(String address) {
        Path wanted = Path.of(address);
        List<Path> paths = new ArrayList<>();
        for (Mount mount : mounts) {
            Path point = Path.of(mount.point);
            Path shown = Path.of(mount.addressOf(point));
            if (wanted.startsWith(shown)) {
                paths.add(point.resolve(shown.relativize(wanted)));
            }
        }
        return paths;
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
                        fields[List.of(fields).indexOf("-") + 1],
                        unescape(fields[List.of(fields).indexOf("-") + 2])))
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
