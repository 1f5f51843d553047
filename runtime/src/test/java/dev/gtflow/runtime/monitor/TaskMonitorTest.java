package dev.gtflow.runtime.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.state.ListState;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.SpillFile;
import dev.gtflow.runtime.state.StateMemory;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.Simulator;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskMonitorTest {
  private TaskMonitor monitor;
  private long nowNanos;

  @Test
  void blamesTheDiskOnlyDuringALongWaitForTheSpillFile() {
    Disk target = new Simulator(0).createDisk();
    Set<List<Boolean>> verdictsDuringAccess = new HashSet<>();
    InvocationHandler observer =
        (proxy, method, arguments) -> {
          verdictsDuringAccess.add(listVerdictsAfter(499, 500));
          return method.invoke(target, arguments);
        };
    Disk disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, observer);

    spillListInOneCall(disk);

    assertThat(verdictsDuringAccess).containsExactly(List.of(false, true));
    assertThat(listVerdictsAfter(500)).containsExactly(false);
  }

  @Test
  void blamesTheDiskDuringALongCallOnlyOnceItsAccessesAreSlow() {
    SimulatedDisk disk = new Simulator(0).createDisk();
    ListState<String> list = spillListInOneCall(disk);

    assertThat(readForTwoSeconds(list, disk, /* readNanos= */ 500_000)).containsOnly(false);
    assertThat(readForTwoSeconds(list, disk, /* readNanos= */ 20_000_000)).endsWith(true);
  }

  /** Returns the verdict during each read. */
  private List<Boolean> readForTwoSeconds(
      ListState<String> list, SimulatedDisk disk, long readNanos) {
    List<Boolean> verdicts = new ArrayList<>();
    disk.failReadsIf(
        path -> {
          nowNanos += readNanos;
          verdicts.add(monitor.hasDiskFault(nowNanos));
          return false;
        });
    for (long endNanos = nowNanos + MILLISECONDS.toNanos(2000); nowNanos < endNanos; ) {
      list.forEach(element -> {});
    }
    return verdicts;
  }

  private ListState<String> spillListInOneCall(Disk disk) {
    SpillFile spillFile = new SpillFile(disk, "spill");
    monitor =
        new TaskMonitor(new TaskSpec(new TaskId(1, 0, 0), 1, null, null, null, null), spillFile, 0);
    KeyedStore store = new KeyedStore(new StateMemory(1), spillFile, 1);
    ListState<String> list = store.createListState("list", Codecs.STRING);
    store.open();
    store.selectKey(new byte[1], 0, 1);

    monitor.enterUserCode(0, () -> false);
    Stream.generate(() -> "x".repeat(1000)).limit(1000).forEach(list::add);
    return list;
  }

  private List<Boolean> listVerdictsAfter(Integer... delaysMillis) {
    return Stream.of(delaysMillis)
        .map(millis -> monitor.isBlockedOnDisk(MILLISECONDS.toNanos(millis)))
        .toList();
  }
}
