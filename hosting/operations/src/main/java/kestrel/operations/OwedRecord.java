package kestrel.operations;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import kestrel.audit.ClusterSurvey;
import kestrel.cluster.InheritedFiles;
import kestrel.cluster.PositionRanges;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.SegmentCopies;
import kestrel.pipeline.Inventory;
import kestrel.pipeline.Landmark;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Encoder;

/**
 * For a restore: what the old archives should hold of one log from before the backup, by the backup's inventory, and
 * where they fall short of that. Their files alone cannot tell whether older ones expired or were lost.
 *
 * @param missingAt the first position of that which they lack
 */
record OwedRecord(String service, Inventory inventory, OptionalLong missingAt) {
    /** For a backup. No answer waits for an archive. */
    static Map<String, Inventory> inventories(Site site) {
        ClusterSurvey survey = site.survey();
        Map<String, Inventory> all = new LinkedHashMap<>();
        for (String service : survey.holders().keySet()) {
            if (ServiceNames.isFunds(service) || ServiceNames.isShard(service)) {
                for (ClusterSurvey.Copy copy : survey.copies(service)) {
                    site.remote
                            .<Inventory>call(
                                    copy.process(),
                                    MessageType.ASK_INVENTORY,
                                    new Encoder().text(service),
                                    answer -> answer.hasRemaining() ? Inventory.read(answer) : null)
                            .ifPresent(inventory -> all.merge(service, inventory, Inventory::with));
                }
            }
        }
        return all;
    }

    /** Empty if all of it has expired since the backup. */
    static Optional<OwedRecord> of(String service, Inventory atBackup, InheritedFiles old, Tuning tuning) {
        long expiredMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - tuning.recordMicros();
        Inventory wanted = atBackup;
        for (Folder log : old.folders(service)) {
            wanted = (log.disk().canChangeFiles() ? wanted : wanted.unexpired(expiredMicros))
                    .from(new Archive(log, "").droppedBefore());
        }
        if (wanted.landmarks().isEmpty()) {
            return Optional.empty();
        }
        long first = wanted.landmarks().getFirst().start().position();
        return Optional.of(new OwedRecord(
                service, wanted, firstHole(old, service, first, Math.max(expiredMicros, wanted.sinceMicros()))));
    }

    Cursor start() {
        return inventory.landmarks().getFirst().start();
    }

    Optional<String> shortfall() {
        return Site.unless(
                missingAt.isEmpty(),
                "no archive that was found has the older record of " + service + " at position " + missingAt.orElse(0)
                        + "; another host's may have it. Balances and the ledger do not depend on it");
    }

    /** A hole is as old as the file after it. */
    private static OptionalLong firstHole(InheritedFiles old, String service, long from, long owedMicros) {
        PositionRanges held = old.stretches(service);
        SegmentCopies log = old.log(service);
        for (long at = held.endFrom(from); at < old.limit(service); ) {
            Long next = log.starts().higher(at);
            Cursor after = next == null ? null : log.startCursor(next);
            Block block = new Block(0);
            if (after == null
                    || !log.readAfter(after, Long.MAX_VALUE, block)
                    || Landmark.microsAt(block, after) >= owedMicros) {
                return OptionalLong.of(at);
            }
            at = held.endFrom(after.position());
        }
        return OptionalLong.empty();
    }
}
