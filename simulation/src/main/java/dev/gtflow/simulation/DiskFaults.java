package dev.gtflow.simulation;

import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.simulator.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Slow, full, failing and damaged disks. */
final class DiskFaults {
  private static final Logger LOG = LoggerFactory.getLogger(DiskFaults.class);
  private static final Duration NORMAL_SYNC_LATENCY = Duration.ofMillis(2);
  private static final int HEADER_BYTES = 64;

  private enum LastingFault {
    FULL,
    READ_ONLY,
    UNREADABLE,
    UNREADABLE_FILE,
    UNREADABLE_SECTORS,
    HUNG,
    SLOW,
    SLOW_READS
  }

  private enum Corruption {
    FLIPPED_BIT,
    RANDOM_SECTOR,
    ZEROED_SECTOR
  }

  private final FaultSchedule schedule;
  private final ProcessFaults processes;
  private final Workload workload;
  private final RandomGenerator random;

  DiskFaults(FaultSchedule schedule, ProcessFaults processes) {
    this.schedule = schedule;
    this.processes = processes;
    workload = schedule.getWorkload();
    random = schedule.getRandom();
  }

  void cutPowerDuringSync(SimulatedNode node) {
    breakNextSync(node, node.getDisk()::losePowerAtNextSync);
  }

  void failSync(SimulatedNode node) {
    node.expectExits(Exits::isDiskFailure);
    breakNextSync(node, node.getDisk()::failNextSync);
  }

  void slowDisk(SimulatedNode node) {
    SimulatedDisk disk = node.getDisk();
    schedule.applyTemporarily(
        () -> disk.setMaxSyncLatency(schedule.drawDuration().dividedBy(2)),
        () -> disk.setMaxSyncLatency(NORMAL_SYNC_LATENCY));
  }

  void slowDownReads(SimulatedNode node) {
    SimulatedDisk disk = node.getDisk();
    schedule.applyTemporarily(
        () -> disk.setExtraReadDelay(drawReadDelay()), () -> disk.setExtraReadDelay(Duration.ZERO));
  }

  void fillDisk(SimulatedNode node) {
    SimulatedDisk disk = node.getDisk();
    schedule.applyTemporarily(
        () -> disk.setCapacityBytes(disk.getUsedBytes()),
        () -> disk.setCapacityBytes(Long.MAX_VALUE));
  }

  void emptyDisk(SimulatedNode server) {
    LOG.info("emptying the disk of {}", server);
    schedule.applyTemporarily(
        () -> server.replaceDisk(schedule.getSimulator().createDisk()), server::ensureRunning);
  }

  /** Only a server's peers can detect that its disk went back, so they are up when it restarts. */
  void damageDisk(Fault fault, SimulatedNode server) {
    schedule.recordLatentCorruption();
    SimulatedDisk backup = server.getDisk().copy();
    workload.runFor(schedule.drawDuration().dividedBy(2));
    server.replaceDisk(fault == Fault.OLD_DISK ? backup : server.getDisk().copy());
    String path = schedule.choose(server.getDisk().listAllFiles());
    LOG.info("{} of {}, file {}", fault, server, path);
    try (DiskFile file = server.getDisk().open(path)) {
      if (fault == Fault.TRUNCATED_FILE) {
        file.truncate(random.nextLong(file.getSize() + 1));
        file.sync();
      } else if (fault == Fault.FLIPPED_BIT && file.getSize() > 0) {
        server.getDisk().flipBit(path, (int) random.nextLong(file.getSize()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.ensureRunning();
    awaitRestart(server);
  }

  /**
   * Damages or undoes the last writes of {@code server} during an outage. The servers that saw
   * those writes may return up to 8 s after it.
   */
  void damageTail(SimulatedNode server) {
    schedule.recordLatentCorruption();
    List<SimulatedDisk> backups = new ArrayList<>();
    processes.switchMajority(
        () -> backups.add(server.getDisk().copy()),
        () -> {
          if (random.nextInt(3) == 0) {
            LOG.info("{} returns to a recent copy of its disk", server);
            server.replaceDisk(backups.get(0));
            return;
          }
          Map<String, SimulatedDisk.Write> lastWrites = new TreeMap<>();
          server
              .getDisk()
              .listWrites()
              .forEach(write -> lastWrites.put(write.path().replaceAll("[^/]*\\.", ""), write));
          lastWrites.values().stream()
              .filter(write -> random.nextBoolean())
              .forEach(write -> corruptWrite(server, write));
        });
    awaitRestart(server);
  }

  /**
   * Corrupts running servers, which notice at a read or at their next start. Those beyond the
   * tolerance get one flipped bit in the header of a write, which a server must repair by itself.
   */
  void corruptServers() {
    schedule.repairCluster();
    schedule.recordLatentCorruption();
    List<SimulatedNode> servers = schedule.drawServers();
    List<SimulatedNode> reserved = schedule.reserveServers(servers);
    for (SimulatedNode server : servers) {
      List<SimulatedDisk.Write> writes = schedule.shuffle(server.getDisk().listWrites());
      if (reserved.contains(server)) {
        writes.stream().limit(random.nextInt(1, 8)).forEach(write -> corruptWrite(server, write));
      } else {
        // An extent holds only shards, which have no second copy on their server.
        writes.stream()
            .filter(write -> write.isFirstSinceSync() && !write.path().endsWith(".extent"))
            .findFirst()
            .ifPresent(write -> flipHeaderBit(server, write));
      }
    }
    schedule.deferAction(() -> servers.forEach(SimulatedNode::restartProcess));
  }

  /** Makes the disk of {@code server} fail until the next repair. */
  void breakDisk(SimulatedNode server) {
    SimulatedDisk disk = server.getDisk();
    LastingFault fault = schedule.choose(List.of(LastingFault.values()));
    LOG.info("the disk of {} becomes {}", server, fault);
    server.expectExits(Exits::isDiskFailure);
    switch (fault) {
      case FULL -> disk.setCapacityBytes(0);
      case READ_ONLY -> disk.failWritesIf(path -> true);
      case UNREADABLE -> disk.failReadsIf(path -> true);
      case UNREADABLE_FILE ->
          disk.failReadsIf(
              disk.listAllFiles().stream().filter(path -> random.nextInt(3) == 0).toList()
                  ::contains);
      case UNREADABLE_SECTORS ->
          schedule.shuffle(disk.listWrites()).stream()
              .limit(8)
              .forEach(write -> disk.markSectorUnreadable(write.path(), drawPosition(write)));
      case HUNG -> disk.hangFor(Duration.ofDays(1));
      case SLOW -> {
        disk.setMaxSyncLatency(schedule.drawDuration());
        schedule.recordLastingSlowDisk();
      }
      case SLOW_READS -> {
        disk.setExtraReadDelay(drawReadDelay());
        schedule.recordLastingSlowDisk();
      }
    }
    if (fault == LastingFault.UNREADABLE_FILE || fault == LastingFault.UNREADABLE_SECTORS) {
      schedule.markFaultLatent();
    }
    if (random.nextInt(3) == 0) {
      server.restartProcess();
    }
    schedule.addLastingFault(
        server,
        () -> {
          disk.setCapacityBytes(Long.MAX_VALUE);
          disk.failWritesIf(path -> false);
          disk.failReadsIf(path -> false);
          disk.hangFor(Duration.ZERO);
          disk.setMaxSyncLatency(NORMAL_SYNC_LATENCY);
          disk.setExtraReadDelay(Duration.ZERO);
          if (fault == LastingFault.HUNG) {
            server.getProcess().losePower();
          } else if (fault == LastingFault.UNREADABLE_SECTORS) {
            server.replaceDisk(
                random.nextBoolean() ? disk.copy() : schedule.getSimulator().createDisk());
          }
        });
  }

  /** At most 250 ms, since a read that has begun outlasts the fault, and one action has many. */
  private Duration drawReadDelay() {
    return schedule.drawDuration().dividedBy(32);
  }

  private void flipHeaderBit(SimulatedNode server, SimulatedDisk.Write write) {
    int position = write.position() + random.nextInt(Math.min(write.length(), HEADER_BYTES));
    LOG.info("flipping a bit at {} of {} on {}", position, write, server);
    server.getDisk().flipBit(write.path(), position);
  }

  /** Prefers the start of a write, since headers and metadata come first, and padding last. */
  private int drawPosition(SimulatedDisk.Write write) {
    return write.position() + (int) (Math.pow(random.nextDouble(), 3) * write.length());
  }

  private void corruptWrite(SimulatedNode server, SimulatedDisk.Write write) {
    int position = drawPosition(write);
    Corruption corruption = schedule.choose(List.of(Corruption.values()));
    LOG.info("{} at {} of {} on {}", corruption, position, write, server);
    SimulatedDisk disk = server.getDisk();
    switch (corruption) {
      case FLIPPED_BIT -> disk.flipBit(write.path(), position);
      case RANDOM_SECTOR -> disk.overwriteSector(write.path(), position, /* isZeroed= */ false);
      case ZEROED_SECTOR -> disk.overwriteSector(write.path(), position, /* isZeroed= */ true);
    }
  }

  private void awaitRestart(SimulatedNode server) {
    workload.waitUntil(
        "the restart of " + server, server::isConnected, FaultSchedule.REPAIR_TIMEOUT);
  }

  private void breakNextSync(SimulatedNode node, Runnable syncFault) {
    SimulatedDisk disk = node.getDisk();
    schedule.applyTemporarily(
        syncFault,
        () -> {
          // A process may still be on its way to halting.
          disk.cancelSyncFaults();
          node.restartProcess();
        });
  }
}
