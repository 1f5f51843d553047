package dev.gtflow.bench;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** A short benchmark with a fault, small enough for two cores. */
@Command(
    name = "demo",
    description = "Runs the fleet job on a temporary cluster, kills a node and checks all output.")
final class DemoCommand implements Callable<Integer> {
  @Override
  public Integer call() {
    return BenchMain.runCommand(
        "bench",
        "--rate=50000",
        "--trucks=5000",
        "--gateways=1",
        "--window-ms=5000",
        "--warmup=8",
        "--duration=17",
        "--progress-interval=2",
        "--fault=kill",
        "--fault-target=window",
        "--fault-duration=6");
  }
}
