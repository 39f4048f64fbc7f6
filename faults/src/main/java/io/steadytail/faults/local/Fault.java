package io.steadytail.faults.local;

import java.util.Optional;

/** The kinds of trouble in a run. */
public enum Fault {
  /** SIGKILL for one node, or sometimes the gateway. */
  KILL,
  KILL_ALL,
  /** SIGTERM without a drain, for any number of nodes or the gateway. */
  STOP,
  /** SIGSTOP for one or two nodes, or the gateway. */
  FREEZE,
  /** Dropped packets: a node cut off, a broken pair, one-way cuts, or loss. */
  CUT,
  /** A node that was frozen for long enough to be sealed out wakes just as another is killed. */
  RELAY,
  /** One node is down for long enough to be sealed out, and another restarts meanwhile. */
  OVERLAP,
  /** One node stays away while a key is hot, and another restarts or loses its disk. */
  AWAY,
  WIPE,
  /** A node's folder is replaced by an earlier copy. */
  ROLLBACK,
  DAMAGE,
  /** A frozen node gets an empty successor at another address, and then thaws. */
  TWIN,
  /** After a change of membership two seats lose their control folders, often to old copies. */
  SEATS,
  /** Nodes join or one leaves, with other faults during the moves. */
  RESIZE,
  /** A node is killed and removed, and later tries to come back. */
  LOSE,
  /** A planned restart, in which no request may fail. */
  RESTART,
  /** One backup, while the other faults go on. */
  BACKUP,
  /** A flood of writes, then SIGKILL for all nodes: what was acknowledged must have been saved. */
  OVERLOAD,
  /** A flood from patient clients while all nodes share one core, so that the nodes refuse. */
  SIEGE,
  /** Many readers of one key that is being written, with another fault meanwhile. */
  CROWD,
  /** Large values without a pause, while nodes freeze briefly and so fall behind. */
  BULK,
  /** Large puts end while one node is frozen. They are then read while each other node is. */
  LAG,
  /** Deep pipelines and many asynchronous calls, with another fault meanwhile. */
  RUSH,
  /** One or two nodes' disks are slow, while keys are read that their caches may hold. */
  SLOW,
  /** Writes or syncs fail on any number of nodes, with an I/O error or for lack of space. */
  FAILING,
  /** Every write of one node fails for a long time, and another restarts meanwhile. */
  SICK,
  /** One node is stopped in good order, another is killed, and only the first comes back. */
  ROLLING,
  /** Uniform overwrites on capped disks, which make garbage faster than it is cleaned. */
  DEBT,
  /** A node is wiped while the others hold many tiny values that they have not cached. */
  REBUILD,
  /** So many writers of one key that its puts are shared, with another fault meanwhile. */
  STAMPEDE,
  /** Many conditional writers of one key, while nodes freeze briefly, and another fault. */
  CONTEND,
  /** A node stops in good order, and starts with a saved cache whose keys have since changed. */
  OLD_CACHE,
  /** With TLS, the password, the certificates and their authority change. */
  ROTATE,
  /**
   * Some or all nodes die, and lose what they had not synced. It may strike again as they start.
   */
  POWER_CUT,
  /** All traffic shares one slow link with a long queue, and another fault strikes meanwhile. */
  NARROW,
  /** Keys are renewed and read just as they expire, with another fault meanwhile. */
  LEASES,
  /** Hundreds of Java clients, each on its own, with another fault meanwhile. */
  SWARM,
  /** One node's file system is frozen for a long time, and another node restarts meanwhile. */
  HUNG,
  /** Another program fills one node's disk, and another node restarts meanwhile. */
  FULL,
  ALL_FULL,
  /** An orderly stop, with a crash or a freeze, a disk put back, and a restart around it. */
  TANGLE,
  /** All nodes are killed, and the sector after the end of every log is garbled. */
  TAILS,
  /** Two or more nodes start while reads of their files fail. */
  UNREADABLE,
  /** Two disks are wiped while the third holds everything, and the loss is accepted. */
  TWO_DISKS,
  /** Most or all control folders go back to before the last nodes joined. */
  FORK,
  /** Every node's address leads to the only one that runs. */
  MISROUTE,
  /** Two nodes, or all, restart at each other's addresses. */
  SWAP,
  /** Puts reach one node only, and their keys are then written through the others. */
  STRAY,
  /** Datagrams are lost, doubled and delayed. */
  MANGLE,
  /** Datagrams don't get through. */
  BLOCK,
  /** One node's clock is wrong, and then another's. */
  CLOCKS,
  /** While one node is away, tombstones fill the others' indexes, which must be small. */
  FULL_PAIR;

  public Optional<Need> need() {
    return switch (this) {
      case CUT, MISROUTE, STRAY, MANGLE, BLOCK, NARROW -> Optional.of(Need.NETWORK);
      case HUNG, FULL, ALL_FULL, POWER_CUT -> Optional.of(Need.DISKS);
      case CLOCKS -> Optional.of(Need.CLOCKS);
      default -> Optional.empty();
    };
  }
}
