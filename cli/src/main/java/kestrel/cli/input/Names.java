package kestrel.cli.input;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The ids of assets or of pairs, by name in any case. */
final class Names {
    static final int UNKNOWN = -1;

    /** Nothing that a spreadsheet would take for a formula, or that CSV would have to quote. */
    private static final Pattern ALLOWED = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._/:-]{0,31}");

    private final Map<String, Integer> ids = new HashMap<>();

    Names(List<String> names) {
        names.forEach(this::add);
    }

    static boolean isAllowed(String name) {
        return ALLOWED.matcher(name).matches();
    }

    static String read(CsvInput row, int column) {
        if (!isAllowed(row.text(column))) {
            throw row.badValue(
                    column,
                    "is not a name: use up to 32 letters, digits and . _ - / :, starting with a letter or digit");
        }
        return row.text(column);
    }

    int add(String name) {
        int id = ids.size();
        ids.put(name.toUpperCase(Locale.ROOT), id);
        return id;
    }

    int find(String name) {
        return ids.getOrDefault(name.toUpperCase(Locale.ROOT), UNKNOWN);
    }
}
