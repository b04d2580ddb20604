package kestrel.protocol;

/**
 * A process that joined the cluster, or got another address, after the cluster file was written.
 *
 * @param role as in the cluster file
 * @param clientPort a gateway's port for clients, and otherwise zero
 * @param onlyIfMissing whether a cluster file that has the process keeps its own address for it
 */
public record Enrolment(
        String name, String role, String host, int port, int clientPort, String zone, boolean onlyIfMissing) {
    public static final String NAME = "[a-z][a-z0-9-]{0,39}";
    /** Of a member of the order log. */
    public static final String ORDER_ROLE = "order";

    private static final int MAX_PORT = 65_535;
    private static final String PLACE = "[A-Za-z0-9_.:-]{1,253}";

    /** Ends the role when written, since released clients cannot read one more field. */
    private static final String IF_MISSING = "?";

    public Enrolment(String name, String role, String host, int port, int clientPort, String zone) {
        this(name, role, host, port, clientPort, zone, false);
    }

    /** For a process that has not moved, but that some cluster file may lack. */
    public Enrolment ifMissing() {
        return new Enrolment(name, role, host, port, clientPort, zone, true);
    }

    public boolean isValid() {
        return name.matches(NAME)
                && role.matches("gateway|funds|order|matching|settlement|spare")
                && host.matches(PLACE)
                && zone.matches(PLACE)
                && (runsTwins() || !onlyIfMissing)
                && port > 0
                && port <= MAX_PORT
                && clientPort <= MAX_PORT
                && role.equals("gateway") == (clientPort > 0);
    }

    public boolean runsTwins() {
        return !role.equals("gateway") && !isMember();
    }

    /** Whether it is one of the three that keep a replicated log. */
    public boolean isMember() {
        return role.equals("funds") || role.equals(ORDER_ROLE);
    }

    public void write(Encoder out) {
        out.text(name)
                .text(onlyIfMissing ? role + IF_MISSING : role)
                .text(host)
                .varint(port)
                .varint(clientPort)
                .text(zone);
    }

    public static Enrolment read(Decoder in) {
        String name = in.text();
        String written = in.text();
        boolean onlyIfMissing = written.endsWith(IF_MISSING);
        String role = onlyIfMissing ? written.substring(0, written.length() - 1) : written;
        return new Enrolment(name, role, in.text(), in.count(), in.count(), in.text(), onlyIfMissing);
    }
}
