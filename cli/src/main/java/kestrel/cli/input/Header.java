package kestrel.cli.input;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** The columns that a kind of file has. A column's number is its place here, whatever its place in a file. */
record Header(List<String> required, List<String> optional) {
    /** An unknown column that starts like a missing one, underscores aside, or is its singular, is taken for a misspelling. */
    private static final int TYPO_PREFIX = 5;

    static Header of(String required, String... optional) {
        return new Header(List.of(required.split(",", -1)), List.of(optional));
    }

    static String normalize(String cell) {
        return cell.toLowerCase(Locale.ROOT).replaceAll("[\\s-]+", "_");
    }

    List<String> all() {
        List<String> all = new ArrayList<>(required);
        all.addAll(optional);
        return all;
    }

    int column(String name) {
        return Objects.checkIndex(all().indexOf(name), all().size());
    }

    List<String> missingFrom(List<String> names) {
        return required.stream().filter(name -> !names.contains(name)).toList();
    }

    /** The optional columns that an unknown one may have been meant to be. */
    List<String> meantBy(String unknown, List<String> names) {
        return optional.stream()
                .filter(name -> !names.contains(name)
                        && (name.equals(unknown + "s")
                                || name.replace("_", "").regionMatches(0, unknown.replace("_", ""), 0, TYPO_PREFIX)))
                .toList();
    }

    @Override
    public String toString() {
        return String.join(",", required);
    }
}
