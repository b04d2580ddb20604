package kestrel.cli.input;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import kestrel.protocol.Listing;

/** The ids of assets or of pairs, by name in any case. A name that comes again stands for its last id. */
final class Names {
    static final int UNKNOWN = -1;

    private final Map<String, Integer> ids = new HashMap<>();
    private int count;

    Names(List<String> names) {
        names.forEach(this::add);
    }

    static String read(CsvInput row, int column) {
        String name = row.name(column, other -> Listing.isName(other) && !NumberStyle.looksLikeNumber(other));
        if (!Listing.isName(name)) {
            throw row.badValue(column, "is not a name: use " + Listing.NAME_RULE);
        }
        return name;
    }

    int add(String name) {
        int id = count++;
        ids.put(name.toUpperCase(Locale.ROOT), id);
        return id;
    }

    int find(CsvInput row, int column) {
        return find(text(row, column));
    }

    /** The cell, which need not be one of these names. */
    String text(CsvInput row, int column) {
        return row.name(column, other -> find(other) != UNKNOWN);
    }

    int find(String name) {
        Integer exact = ids.get(name);
        return exact != null ? exact : ids.getOrDefault(name.toUpperCase(Locale.ROOT), UNKNOWN);
    }
}
