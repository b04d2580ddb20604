package kestrel.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import kestrel.cluster.Progress;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.pipeline.spec.ClusterSpec;

/**
 * Finds the requests of one order in the funds logs and their archives, for {@code kestrel history}.
 *
 * @param unknownBefore the stamp from which every request has been searched, or zero if all in the period have
 */
record ArchivedRequests(List<Page.Found> slices, long unknownBefore) {
    /** It looks in every partition that has had the account, and needs no other. */
    static ArchivedRequests find(History.Moment now, Search search) {
        Progress progress = new Progress("searching the archived requests, which --from and --to shorten", 0);
        List<Page.Found> slices = new ArrayList<>();
        long unknownBefore = 0;
        int[] partitions = IntStream.rangeClosed(0, now.listing().splits().size())
                .map(splits -> now.listing().partitionOf(search.owner(), splits))
                .distinct()
                .toArray();
        for (int partition : partitions) {
            ArchivedRequests part = findIn(now, partition, search, progress);
            slices.addAll(part.slices);
            unknownBefore = Math.max(unknownBefore, part.unknownBefore);
        }
        slices.sort(Comparator.comparingLong(Page.Found::stamp));
        return new ArchivedRequests(slices, unknownBefore);
    }

    /** Members can have archives of their own, so each is asked for what those before it lacked. */
    private static ArchivedRequests findIn(History.Moment now, int partition, Search search, Progress progress) {
        TreeMap<Long, List<Page.Found>> byStamp = new TreeMap<>();
        long unknownBefore = search.toStamp();
        for (int member = 0; member < ClusterSpec.MEMBERS && unknownBefore > 0; member++) {
            TreeMap<Long, List<Page.Found>> theirs = new TreeMap<>();
            long[] lastGap = {0};
            now.readFunds(partition, member, search.between(search.fromStamp(), unknownBefore), page -> {
                progress.update("funds-" + partition + " at byte " + page.reached());
                for (Page.Found entry : page.entries()) {
                    if (entry.isGap()) {
                        lastGap[0] = entry.stamp();
                    } else {
                        theirs.computeIfAbsent(entry.stamp(), _ -> new ArrayList<>())
                                .add(entry);
                    }
                }
            });
            byStamp.putAll(theirs);
            unknownBefore = Math.min(unknownBefore, lastGap[0]);
        }
        return new ArchivedRequests(
                byStamp.values().stream().flatMap(List::stream).toList(), unknownBefore);
    }
}
