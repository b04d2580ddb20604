package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import kestrel.log.Cursor;
import kestrel.log.Folder;

/**
 * The place of one file in the tree of the market's index. A leaf covers one {@link Stretch}, and every other file {@link #FAN_OUT} of the
 * level below. The checksum at its end covers the whole ledger up to there, so a file of another history never passes for it.
 */
record Span(Name name, List<Span> children) {
    static final int FAN_OUT = 8;

    record Name(int level, long from, Cursor to) {}

    /** The fewest that cover consecutive stretches, oldest first. */
    static List<Span> rootsOf(List<Stretch> stretches) {
        List<Span> roots = new ArrayList<>();
        for (Stretch stretch : stretches) {
            roots.add(new Span(new Name(0, stretch.from(), stretch.to()), List.of()));
            while (roots.size() >= FAN_OUT
                    && roots.get(roots.size() - FAN_OUT).name.level == roots.getLast().name.level) {
                List<Span> full = roots.subList(roots.size() - FAN_OUT, roots.size());
                Name first = full.getFirst().name;
                Span parent = new Span(new Name(first.level + 1, first.from, stretch.to()), List.copyOf(full));
                full.clear();
                roots.add(parent);
            }
        }
        return List.copyOf(roots);
    }

    String path(Folder folder) {
        return folder.numbered(name.from, ".market" + name.level);
    }
}
