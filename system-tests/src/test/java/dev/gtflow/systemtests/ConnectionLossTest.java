package dev.gtflow.systemtests;

import dev.gtflow.cli.local.ClusterLayout;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A partition that outlasts its connections, so that megabytes in flight must be retransmitted. */
@SlowTest
class ConnectionLossTest {
  @RegisterExtension final Scenario scenario = new Scenario();
  @AutoClose private NetworkProxy proxy;

  @Test
  void catchesUpWithinFiveSecondsOfHealing() throws Exception {
    scenario.load.workload.eventsPerSecond = 150_000;
    scenario.createCluster(
        ClusterLayout.withFreePorts(3, 3), Map.of("listen.host", NetworkProxy.LISTEN_HOST));
    proxy = new NetworkProxy(scenario.cluster.getNodes());
    scenario.cluster.start();
    scenario.startSteadyLoad(false);

    proxy.blockTraffic(scenario.cluster.getNodes(), scenario.cluster.getNodes());
    Thread.sleep(8000);
    proxy.closeConnections();
    proxy.unblockTraffic(scenario.cluster.getNodes());

    scenario.assertProgress(scenario.faults.openWindow("heal", ""), Duration.ofSeconds(5));
    scenario.assertExactHistory();
  }
}
