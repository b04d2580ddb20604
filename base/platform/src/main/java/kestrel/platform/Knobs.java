package kestrel.platform;

public final class Knobs {
    public static double d(String name, double standard) {
        return Double.parseDouble(System.getProperty(name, "" + standard));
    }
    public static double SEAL = d("seal", 0);
    public static double ORDER = d("order", 0);
    public static double SLACK = d("slack", 0);
    public static double LEISURE = d("leisure", 0);
    public static double RECEIPT = d("receipt", 1);
    public static double FIXED = d("fixed", 0);
    public static double FEEDBACK = d("feedback", 1);
    public static double GATHER = d("gather", 1);
}
