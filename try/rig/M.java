import java.util.*; import java.net.*; import java.io.*; import java.util.function.*;
public class M { public static void main(String[] a) throws Exception {
 Map<String,ClassLoader> ls = new HashMap<>(); List<LongSupplier> rs = new ArrayList<>(); int n = Integer.getInteger("n", 60);
  for (String s : a) { String[] p = s.split("=", 2); List<URL> u = new ArrayList<>(); u.add(new File("out/").toURI().toURL());
    for (String d : p[1].split(":")) { File[] js = new File(d).listFiles((x, f) -> f.endsWith(".jar")); if (js.length == 0) u.add(new File(d).toURI().toURL()); for (File j : js) u.add(j.toURI().toURL()); }
    rs.add((LongSupplier) ls.computeIfAbsent(p[1], k -> new URLClassLoader(u.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())).loadClass(p[0].equals("gw") ? "kestrel.gateway.G" : "kestrel.matching.R").getConstructors()[0].newInstance(p[0])); }
  double[][] t = new double[a.length][n], q = new double[a.length][n];
  for (int i = -n; i < n; i++) for (int b = 0; b < a.length; b++) { long v = rs.get(b).getAsLong(); if (i >= 0) { t[b][i] = v / 10.0; q[b][i] = t[b][i] / t[0][i]; } }
  for (int b = 0; b < a.length; b++) { Arrays.sort(t[b]); Arrays.sort(q[b]); System.out.printf("%s %.0f ns (least %.0f) x%.2f %s%n", a[b], t[b][n / 2], t[b][0], q[b][n / 2], rs.get(b)); }
}}
