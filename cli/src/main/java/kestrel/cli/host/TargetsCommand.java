package kestrel.cli.host;

import java.util.HexFormat;
import kestrel.cli.options.DirOption;
import kestrel.cluster.ClusterFolder;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "targets",
        description = "Prints every process's metrics address, as a file for Prometheus's file_sd_configs.")
public final class TargetsCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Override
    public void run() {
        ClusterFolder folder = dir.open();
        ArrayNode groups = JsonNodeFactory.instance.arrayNode();
        for (ProcessSpec member : folder.members()) {
            Address metrics = member.endpoints().metrics();
            if (metrics != null) {
                String[] schemeAndTarget = folder.url(metrics).split("://", 2);
                ObjectNode group = groups.addObject();
                group.putArray("targets").add(schemeAndTarget[1]);
                group.putObject("labels")
                        .put("__scheme__", schemeAndTarget[0])
                        .put("cluster", HexFormat.of().toHexDigits(folder.file().id()))
                        .put("site", folder.file().site() + "-" + folder.siteTag())
                        .put("process", member.name())
                        .put("role", member.roleName())
                        .put("zone", member.zone());
            }
        }
        System.out.println(groups.toPrettyString());
    }
}
