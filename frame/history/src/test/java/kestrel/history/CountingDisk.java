package kestrel.history;

import java.util.List;
import java.util.Random;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.simworld.SimDisk;

/** Counts the files that are opened or asked for, each of which costs a bucket a request or two, and how often a reader waits for them. */
final class CountingDisk implements Disk {
    final SimDisk files = new SimDisk(new Random(1));
    int readsAtOnce = 1;
    long freeBytes = Long.MAX_VALUE;
    private int requests;
    private int waits;

    int requestsOf(Runnable reader) {
        int before = requests;
        reader.run();
        return requests - before;
    }

    /** Requests that are made together count once. */
    int waitsOf(Runnable reader) {
        int before = waits;
        reader.run();
        return waits - before;
    }

    @Override
    public int readsAtOnce() {
        return readsAtOnce;
    }

    @Override
    public void tryAtOnce(List<Runnable> tasks) {
        int before = waits;
        int longest = 0;
        for (Runnable task : tasks.reversed()) {
            try {
                longest = Math.max(longest, waitsOf(task));
            } catch (LogFiles.Unreadable _) {
                // The caller meets it again if it needs that task.
            }
        }
        waits = before + longest;
    }

    @Override
    public DiskFile open(String path) {
        count();
        return files.open(path);
    }

    @Override
    public boolean exists(String path) {
        count();
        return files.exists(path);
    }

    @Override
    public DiskFile create(String path) {
        return files.create(path);
    }

    @Override
    public List<String> list(String folder) {
        return files.list(folder);
    }

    @Override
    public void rename(String from, String to) {
        files.rename(from, to);
    }

    @Override
    public void delete(String path) {
        files.delete(path);
    }

    @Override
    public void syncFolder(String folder) {
        files.syncFolder(folder);
    }

    @Override
    public long freeBytes() {
        return freeBytes;
    }

    @Override
    public long capacityBytes() {
        return Long.MAX_VALUE;
    }

    private void count() {
        requests++;
        waits++;
    }
}
