package kestrel.bench;

import java.time.Duration;
import java.util.List;
import kestrel.bench.stages.StageTimes;
import kestrel.bench.workload.Workload;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.pipeline.spec.Role;

/** Traffic for a fixed time, with no faults of its own. */
public final class Bench {
    private Bench() {}

    /** Sends as a run does, but reports and judges nothing. */
    public static void rehearse(Target target, Settings settings, Duration time) {
        try (Run run = new Run(target, settings)) {
            run.prepare();
            run.begin();
            run.measure(time);
            run.load().drain();
            run.load().disconnect();
        }
    }

    public static Summary run(Target target, Settings settings, Duration time) {
        settings.guestPairs = settings.workload.hasSideShow() ? 1 : settings.guestPairs;
        try (Run run = new Run(target, settings)) {
            run.start();
            if (settings.workload.hasSideShow()) {
                try (SideWorkload show = new SideWorkload(run, target)) {
                    if (settings.workload == Workload.AUCTION) {
                        new Auctioneer(show, settings.seed).hold(time);
                    } else {
                        new StopCascade(show, settings.seed).hold(time);
                    }
                }
            }
            if (settings.killGateway) {
                run.measure(time, () -> killGateway(target));
                return run.finish();
            }
            if (!settings.stages) {
                run.measure(time);
                return run.finish();
            }
            try (StageTimes stages = new StageTimes(target)) {
                var journeys = run.recordJourneys();
                run.measure(time);
                stages.report(journeys.get(), (name, means) -> {
                    Progress.say(name + ": " + means);
                    run.figure(name, means);
                });
                return run.finish();
            }
        }
    }

    private static void killGateway(Target target) {
        String name = target.folder().members(Role.GATEWAY).getFirst().name();
        if (target.processes().pid(name).isEmpty()) {
            throw new CommandException("--kill-gateway needs " + name + " to run on this machine");
        }
        Progress.say("killing " + name);
kestrel.platform.Tr.off=true;kestrel.platform.Tr.at("KILL");  target.processes().kill(List.of(name)); kestrel.platform.Tr.at("gone"); new Thread(()->{try{Thread.sleep(3000); new java.io.File(System.getenv("TRD"),"dump").createNewFile();}catch(Exception e){}}).start();
    }
}
