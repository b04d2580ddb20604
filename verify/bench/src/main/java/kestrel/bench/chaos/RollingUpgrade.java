package kestrel.bench.chaos;

import java.util.Map;
import kestrel.bench.OtherRelease;
import kestrel.bench.Settings;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.pipeline.spec.Setting;

/**
 * Goes to the next release, back, and forward again, and finalizes. The clients stay on this release throughout.
 *
 * @param withKills whether a process is killed at each step. Without, no request may be refused
 * @param needsStandby whether a standby site follows, and is upgraded too
 */
record RollingUpgrade(boolean withKills, boolean needsStandby) implements Scenario {
    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        Progress.say("the next release is " + next(scale).version());
        return Runbook.ROLLING_RESTART.arrange(settings, scale);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        StandbyUpgrade standby = needsStandby ? new StandbyUpgrade(stage, next(scale), withKills) : null;
        new UpgradeSteps(stage, next(scale), scale.outage(), withKills, standby).play();
    }

    private static OtherRelease next(Scale scale) {
        if (scale.nextRelease() == null) {
            throw new CommandException("name the next release's kestrel with --to");
        }
        return new OtherRelease(scale.nextRelease());
    }
}
