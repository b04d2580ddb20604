package kestrel.fix.wire;

/** How the standard's data types are written. */
enum Format {
    TEXT,
    CHAR,
    BOOLEAN,
    COUNT,
    INT,
    DECIMAL,
    TIMESTAMP,
    DATE,
    MONTH,
    /** Several codes, with spaces between them. */
    CODES;

    static Format named(String type) {
        return switch (type) {
            case "CHAR" -> CHAR;
            case "BOOLEAN" -> BOOLEAN;
            case "LENGTH", "NUMINGROUP", "SEQNUM" -> COUNT;
            case "INT" -> INT;
            case "AMT", "FLOAT", "PERCENTAGE", "PRICE", "PRICEOFFSET", "QTY" -> DECIMAL;
            case "UTCTIMESTAMP" -> TIMESTAMP;
            case "LOCALMKTDATE", "UTCDATEONLY" -> DATE;
            case "MONTHYEAR" -> MONTH;
            case "MULTIPLEVALUESTRING" -> CODES;
            default -> TEXT;
        };
    }

    /** The value is not empty. */
    boolean fits(Value value, Fields message) {
        return switch (this) {
            case TEXT, CODES -> true;
            case CHAR -> value.length() == 1;
            case BOOLEAN -> value.is("Y") || value.is("N");
            case COUNT -> isNumber(value, 0, 0);
            case INT -> isNumber(value, value.charAt(0) == '-' ? 1 : 0, 0);
            case DECIMAL -> isNumber(value, value.charAt(0) == '-' ? 1 : 0, 1);
            case TIMESTAMP -> message.isTimestamp(value);
            case DATE -> Timestamps.isDate(value);
            case MONTH -> value.toString().matches("\\d{4}(0[1-9]|1[0-2])(w[1-5]|0[1-9]|[12]\\d|3[01])?");
        };
    }

    private static boolean isNumber(Value value, int from, int mostPoints) {
        int points = 0;
        for (int i = from; i < value.length(); i++) {
            char next = value.charAt(i);
            if (next == '.') {
                points++;
            } else if (next < '0' || next > '9') {
                return false;
            }
        }
        return points <= mostPoints && value.length() > from + points;
    }
}
