package kestrel.platform;
import java.nio.file.*; import java.util.*;
public final class K {
  public static final List<String> LINES; static final int[][] V; public static final int N;
  static final String CMD = System.getProperty("sun.java.command", "");
  public static final boolean GW = CMD.contains(" gateway-"), BENCH = CMD.contains("Main bench");
  static { try { LINES = Files.readAllLines(Path.of(System.getenv("KESTREL_TRIALS"))); } catch (Exception e) { throw new RuntimeException(e); }
    N = LINES.size(); V = new int[N][26]; for (int i=0;i<N;i++) { Arrays.fill(V[i], -1); for (String t : LINES.get(i).split(",")) if (t.length()>1) V[i][t.charAt(0)-'a'] = Integer.parseInt(t.substring(1)); } }
  public static int slot(long nanos) { return (int) ((nanos >> 29) % N); }
  public static int get(char k, int d) { int v = V[slot(System.nanoTime())][k-'a']; return v < 0 ? d : v; }
}
