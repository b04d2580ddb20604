package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import kestrel.log.Cursor;
import kestrel.log.Folder;

/**
 * The place of one file in the tree of the market's index. A leaf covers one {@link Stretch}, and every other file {@link #FAN_OUT} of the
 * level below. The checksum at its end covers the whole ledger up to there, so a file of another history never passes for it.
 */
final class Span {
    static final int FAN_OUT = 8;

    record Name(int level, long from, Cursor to) {}

    private final Name name;
    private final Supplier<List<Span>> children;

    private Span(Name name, Supplier<List<Span>> children) {
        this.name = name;
        this.children = children;
    }

    /** The fewest that cover the index from a position on, oldest first. They run ahead of the index's own merging. */
    static List<Span> rootsOf(LedgerIndex index, long from) {
        List<Span> roots = new ArrayList<>();
        for (Stretch stretch : index.from(index.unbrokenFrom())) {
            roots.add(of(stretch, index));
            while (roots.size() >= FAN_OUT && isOneLevel(roots.subList(roots.size() - FAN_OUT, roots.size()))) {
                List<Span> full = roots.subList(roots.size() - FAN_OUT, roots.size());
                List<Span> children = List.copyOf(full);
                Name first = full.getFirst().name;
                full.clear();
                roots.add(new Span(new Name(first.level + 1, first.from, stretch.to()), () -> children));
            }
        }
        return after(roots, from);
    }

    Name name() {
        return name;
    }

    boolean isLeaf() {
        return name.level == 0;
    }

    /** May read a file of the ledger's index. */
    List<Span> children() {
        return children.get();
    }

    String path(Folder folder) {
        return folder.numbered(name.from, ".market" + name.level);
    }

    private static Span of(Stretch stretch, LedgerIndex index) {
        return new Span(
                new Name(stretch.level(), stretch.from(), stretch.to()),
                () -> index.partsOf(stretch).stream()
                        .map(part -> of(part, index))
                        .toList());
    }

    private static boolean isOneLevel(List<Span> spans) {
        return spans.stream().allMatch(span -> span.name.level == spans.getFirst().name.level);
    }

    private static List<Span> after(List<Span> spans, long from) {
        return spans.stream()
                .filter(span -> span.name.to.position() > from)
                .flatMap(span -> (span.name.from >= from ? List.of(span) : after(span.children(), from)).stream())
                .toList();
    }
}
