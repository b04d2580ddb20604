package kestrel.simulator;

import java.util.List;
import java.util.random.RandomGenerator;
import kestrel.simworld.SimDisk;

/** Damages files that were safely on disk. Each method says what it did. */
final class FileDamager {
    private static final int TAIL_BYTES = 300;

    private final RandomGenerator random;

    FileDamager(RandomGenerator random) {
        this.random = random;
    }

    /** Harms the last entries of one log, which may well have been acknowledged. */
    String damageTail(SimDisk disk) {
        List<String> segments = filesOfOneService(disk, "log", ".segment");
        if (segments.isEmpty()) {
            return "nothing";
        }
        String path = segments.getLast();
        byte[] bytes = disk.readAll(path);
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] == 0) {
            end--;
        }
        return harm(disk, path, Math.max(0, end - 1 - random.nextInt(TAIL_BYTES)));
    }

    String damageLog(SimDisk disk) {
        List<String> segments = filesOfOneService(disk, "log", ".segment");
        if (segments.isEmpty()) {
            return "nothing";
        }
        String path = Dice.pick(random, segments);
        if (random.nextInt(5) > 0) {
            return harmAnywhere(disk, path);
        }
        String other = Dice.pick(random, segments);
        disk.overwrite(path, 0, disk.readAll(other));
        return "put the bytes of " + other + " in " + path;
    }

    String damageSnapshots(SimDisk disk) {
        List<String> snapshots = filesOfOneService(disk, "snapshots", ".snapshot");
        if (snapshots.isEmpty()) {
            return "nothing";
        }
        List<String> victims = random.nextInt(4) == 0 ? snapshots : List.of(snapshots.getLast());
        return victims.stream().map(path -> harmAnywhere(disk, path)).toList().toString();
    }

    /** One file of any kind, or all in its folder. Returns their paths. */
    List<String> deleteFiles(SimDisk disk) {
        List<String> files = disk.files("");
        if (files.isEmpty()) {
            return files;
        }
        String folder = Dice.pick(
                random, files.stream().map(FileDamager::folderOf).distinct().toList());
        List<String> inFolder =
                files.stream().filter(path -> folderOf(path).equals(folder)).toList();
        List<String> victims = random.nextInt(4) == 0 ? inFolder : List.of(Dice.pick(random, inFolder));
        victims.forEach(disk::deleteFromOutside);
        return victims;
    }

    private static String folderOf(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    private List<String> filesOfOneService(SimDisk disk, String folder, String suffix) {
        List<String> services = disk.list(folder);
        return services.isEmpty()
                ? List.of()
                : disk.files(folder + "/" + Dice.pick(random, services)).stream()
                        .filter(path -> path.endsWith(suffix))
                        .toList();
    }

    private String harmAnywhere(SimDisk disk, String path) {
        int size = disk.readAll(path).length;
        return harm(disk, path, random.nextInt(6) == 0 ? 0 : random.nextInt(Math.max(1, size)));
    }

    private String harm(SimDisk disk, String path, int position) {
        int rest = disk.readAll(path).length - position;
        if (rest <= 0) {
            return "nothing";
        }
        String where = path + " at " + position;
        return switch (random.nextInt(4)) {
            case 0 -> {
                disk.cut(path, position);
                yield "cut " + where;
            }
            case 1 -> {
                disk.zero(path, position, random.nextBoolean() ? rest : 1 + random.nextInt(rest));
                yield "zeroed " + where;
            }
            case 2 -> {
                byte[] noise = new byte[1 + random.nextInt(Math.min(rest, TAIL_BYTES))];
                random.nextBytes(noise);
                disk.overwrite(path, position, noise);
                yield "garbled " + where;
            }
            default -> {
                disk.flipBit(path, position, random.nextInt(Byte.SIZE));
                yield "flipped a bit of " + where;
            }
        };
    }
}
