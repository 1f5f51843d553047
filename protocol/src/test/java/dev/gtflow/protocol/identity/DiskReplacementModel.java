package dev.gtflow.protocol.identity;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A majority of the servers each have an original disk and an initially empty one, and start with
 * either in any order. Raft is abstract: a commit is atomic and reaches the running voters, but a
 * registration can stay in a log uncommitted, and commit after its process has ended.
 */
record DiskReplacementModel(int serverCount, Rule rule)
    implements StateExplorer.Model<List<DiskReplacementModel.Server>> {
  /** When an original disk may vote, and when an empty one may. */
  enum Rule {
    /** The product's rule: a disk votes if and only if the Raft configuration names it. */
    CONFIGURATION_DECIDES,
    /** Release 0.1.0: any process that claims the node's identifier supersedes the original. */
    START_SUPERSEDES,
    /** A committed registration supersedes the original for good. */
    REGISTRATION_SUPERSEDES,
    /**
     * An empty disk of which no witness knows takes the bootstrap voter's incarnation after a
     * timeout.
     */
    EMPTY_BOOTSTRAP_VOTER_VOTES
  }

  enum Disk {
    NONE,
    ORIGINAL,
    REPLACEMENT
  }

  /**
   * One server.
   *
   * @param proposed the disk of an uncommitted registration
   * @param voter the disk that the Raft configuration names
   * @param hasLastCommit whether that disk holds the last commit
   */
  record Server(
      boolean isReplaceable,
      Disk mounted,
      Disk proposed,
      Disk registered,
      Disk voter,
      boolean hasLastCommit,
      boolean isOriginalSuperseded) {}

  private static final Comparator<Server> CANONICAL_ORDER =
      Comparator.comparing(Server::isReplaceable)
          .thenComparing(Server::mounted)
          .thenComparing(Server::proposed)
          .thenComparing(Server::registered)
          .thenComparing(Server::voter)
          .thenComparing(Server::hasLastCommit)
          .thenComparing(Server::isOriginalSuperseded);

  @Override
  public List<Server> createInitialState() {
    return IntStream.range(0, serverCount)
        .mapToObj(
            index ->
                new Server(
                    index >= serverCount / 2,
                    Disk.ORIGINAL,
                    Disk.NONE,
                    Disk.ORIGINAL,
                    Disk.ORIGINAL,
                    true,
                    false))
        .toList();
  }

  @Override
  public void listSuccessors(List<Server> servers, BiConsumer<String, List<Server>> successors) {
    BiConsumer<String, List<Server>> canonical =
        (action, next) -> successors.accept(action, next.stream().sorted(CANONICAL_ORDER).toList());
    boolean hasQuorum = isMajority(servers, this::isVoting);
    if (hasQuorum) {
      canonical.accept("commit", servers.stream().map(this::applyCommit).toList());
    }
    for (int index = 0; index < serverCount; index++) {
      Server server = servers.get(index);
      for (Disk disk : Disk.values()) {
        if (disk != server.mounted() && (disk != Disk.REPLACEMENT || server.isReplaceable())) {
          canonical.accept(
              "mount " + disk,
              StateExplorer.replaceElement(servers, index, mountDisk(server, disk)));
        }
      }
      // A leader that has just lost its majority still appends.
      if (server.mounted() != Disk.NONE && server.mounted() != server.registered()) {
        canonical.accept(
            "append a registration",
            StateExplorer.replaceElement(servers, index, proposeDisk(server)));
      }
    }
    List<Server> reconfigured =
        servers.stream().map(this::applyCommit).map(this::changeVoter).toList();
    if (hasQuorum && isMajority(reconfigured, this::isVoting)) {
      canonical.accept("change the voters", reconfigured);
    }
  }

  @Override
  public Optional<String> findViolation(List<Server> servers) {
    if (isMajority(
        servers, server -> isVoting(server) && !(isCurrent(server) && server.hasLastCommit()))) {
      return Optional.of("a majority without the last commit votes");
    }
    if (isMajority(servers, DiskReplacementModel::isCurrent)
        && !isMajority(servers, this::isVoting)) {
      return Optional.of("a majority of current disks cannot resume");
    }
    return Optional.empty();
  }

  private boolean isVoting(Server server) {
    if (server.mounted() == Disk.REPLACEMENT) {
      return isCurrent(server) || rule == Rule.EMPTY_BOOTSTRAP_VOTER_VOTES;
    }
    return isCurrent(server) && !server.isOriginalSuperseded();
  }

  private Server mountDisk(Server server, Disk disk) {
    boolean isSuperseding = rule == Rule.START_SUPERSEDES && disk == Disk.REPLACEMENT;
    return new Server(
        server.isReplaceable(),
        disk,
        server.proposed(),
        server.registered(),
        server.voter(),
        server.hasLastCommit(),
        server.isOriginalSuperseded() || isSuperseding);
  }

  private static Server proposeDisk(Server server) {
    return new Server(
        server.isReplaceable(),
        server.mounted(),
        server.mounted(),
        server.registered(),
        server.voter(),
        server.hasLastCommit(),
        server.isOriginalSuperseded());
  }

  private Server applyCommit(Server server) {
    Disk registered = server.proposed() == Disk.NONE ? server.registered() : server.proposed();
    boolean isSuperseding = rule == Rule.REGISTRATION_SUPERSEDES && registered == Disk.REPLACEMENT;
    return new Server(
        server.isReplaceable(),
        server.mounted(),
        Disk.NONE,
        registered,
        server.voter(),
        isVoting(server),
        server.isOriginalSuperseded() || isSuperseding);
  }

  /** A registered disk becomes a voter once it has caught up, for which it must be running. */
  private Server changeVoter(Server server) {
    if (server.mounted() != server.registered() || isCurrent(server)) {
      return server;
    }
    return new Server(
        server.isReplaceable(),
        server.mounted(),
        Disk.NONE,
        server.registered(),
        server.registered(),
        true,
        server.isOriginalSuperseded());
  }

  private static boolean isCurrent(Server server) {
    return server.mounted() == server.voter();
  }

  private static boolean isMajority(List<Server> servers, Predicate<Server> condition) {
    return 2 * servers.stream().filter(condition).count() > servers.size();
  }
}
