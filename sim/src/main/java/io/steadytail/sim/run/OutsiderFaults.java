package io.steadytail.sim.run;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.List;

/**
 * Offers failed writes to a replica that is sealed out, and then has the pair lose them and go on.
 * That takes five faults in the right order, so chance all but never tries it.
 */
final class OutsiderFaults {
  private final Chaos chaos;
  private final Dice dice;
  private final SimCluster cluster;
  private final LossBudget losses;
  private final SimClient client;
  private final SimNode outsider;
  private final SimNode holder;
  private final SimNode partner;
  private final List<String> keys;
  private final SimNetwork.Filter filter =
      (from, to, message, _) -> passes(from.host(), to.host(), message);
  private boolean writesFail;
  private boolean readsGoAstray;

  private OutsiderFaults(Chaos chaos, LossBudget losses, List<SimNode> members) {
    this.chaos = chaos;
    this.dice = chaos.dice;
    this.cluster = chaos.cluster;
    this.losses = losses;
    client = cluster.newClient(CoordinatorSettings.defaults());
    outsider = members.get(0);
    holder = members.get(1);
    partner = members.get(2);
    keys = List.of("{out}1", "{out}2", "{out}3");
  }

  /** It needs conditional writes, which alone can rank below an earlier failed write. */
  static void offer(Chaos chaos, LossBudget losses) {
    if (losses.policy() == LossBudget.Policy.ONE_AT_A_TIME && chaos.dice.oneIn(6)) {
      new OutsiderFaults(chaos, losses, chaos.membersOf("out")).sealOut();
    }
  }

  private void sealOut() {
    chaos.note("failed writes beside an outsider", outsider + " out, " + holder + " holds them");
    keys.forEach(key -> client.put(key, 20, Expiry.NEVER, Duration.ofSeconds(1), () -> {}));
    cluster.network().addFilter(filter);
    chaos.undoAtEnd(() -> cluster.network().removeFilter(filter));
    chaos.when(() -> holder.isSealed() && partner.isSealed(), this::failWrites);
  }

  private void failWrites() {
    writesFail = true;
    keys.forEach(key -> client.put(key, 20, Expiry.NEVER, Duration.ofMillis(150), () -> {}));
    chaos.after(Duration.ofMillis(160), () -> read(dice.between(3, 12)));
  }

  private void read(int times) {
    readsGoAstray = true;
    keys.forEach(key -> client.get(key, true, dice.millis(20, 200), () -> {}));
    chaos.after(dice.millis(10, 60), times > 1 ? () -> read(times - 1) : this::loseThem);
  }

  private void loseThem() {
    cluster.network().removeFilter(filter);
    if (holder.isRetired() || outsider.isRetired() || !losses.tryLose(holder)) {
      return;
    }
    chaos.note("wipe while the outsider is down", holder);
    outsider.crash();
    holder.crash();
    holder.disks().stream().skip(1).forEach(SimDisk::wipe);
    holder.start();
    chaos.undoAfter(dice.millis(500, 1500), outsider::start);
    chaos.when(holder::isSealed, () -> keys.forEach(this::append));
  }

  private void append(String key) {
    var append = new Command.Append(client.newValue(key, 4));
    client.change(key, List.of(append), Duration.ofSeconds(1), () -> {});
  }

  private boolean passes(String from, String to, Message message) {
    boolean withOutsider = from.equals(outsider.name()) || to.equals(outsider.name());
    return switch (message) {
      case PeerMessage.Pong _ -> !from.equals(outsider.name());
      case PeerMessage.Exchange call when withOutsider ->
          readsGoAstray && (call.body() instanceof Body.Fetch || call.body() instanceof Body.Items);
      case PeerMessage.Exchange call -> !(writesFail && call.body() instanceof Body.Items);
      case Request.Write _ ->
          !(writesFail && from.equals(client.name()) && to.equals(partner.name()));
      case Request.Read _ -> !(from.equals(client.name()) && withOutsider);
      case Reply.Held held ->
          !(from.equals(partner.name()) && to.equals(client.name()) && held.value() != null);
      default -> true;
    };
  }
}
