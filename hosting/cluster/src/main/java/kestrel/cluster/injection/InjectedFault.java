package kestrel.cluster.injection;

import java.util.List;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.runtime.FolderDisk;

/**
 * A fault of one machine, which its process acts out so that chaos runs need neither root nor a second host. Zero is no
 * delay and no limit.
 *
 * @param cutFrom processes whose connections this one has dialled, and that now carry nothing either way
 * @param delayMillis added to all that it sends
 * @param linkBytesPerSecond each way, over all of its connections
 */
public record InjectedFault(
        List<String> cutFrom,
        long delayMillis,
        long linkBytesPerSecond,
        long diskBytesPerSecond,
        long diskCallsPerSecond,
        boolean diskFull) {
    public static final InjectedFault NONE = cut(List.of());

    public static InjectedFault cut(List<String> from) {
        return new InjectedFault(from, 0, 0, 0, 0, false);
    }

    public static InjectedFault link(long delayMillis, long bytesPerSecond) {
        return new InjectedFault(List.of(), delayMillis, bytesPerSecond, 0, 0, false);
    }

    public static InjectedFault disk(long bytesPerSecond, long callsPerSecond) {
        return new InjectedFault(List.of(), 0, 0, bytesPerSecond, callsPerSecond, false);
    }

    public static InjectedFault fullDisk() {
        return new InjectedFault(List.of(), 0, 0, 0, 0, true);
    }

    /** Replaces what the process had. It notices within a few hundredths of a second. */
    public void inflict(ClusterFolder cluster, String process) {
        Encoder out = new Encoder().list(cutFrom, (name, item) -> item.text(name));
        out.varint(delayMillis).varint(linkBytesPerSecond).varint(diskBytesPerSecond);
        RecordFile.replace(
                folder(cluster), file(process), out.varint(diskCallsPerSecond).flag(diskFull));
    }

    static InjectedFault of(ClusterFolder cluster, String process) {
        Decoder in = RecordFile.read(folder(cluster), file(process));
        return in == null
                ? NONE
                : new InjectedFault(
                        in.list(Decoder::text), in.varint(), in.varint(), in.varint(), in.varint(), in.flag());
    }

    private static Folder folder(ClusterFolder cluster) {
        return new Folder(new FolderDisk(cluster.path()), "run", cluster.file().id());
    }

    private static String file(String process) {
        return process + ".ailment";
    }
}
