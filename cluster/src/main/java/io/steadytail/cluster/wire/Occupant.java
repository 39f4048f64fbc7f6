package io.steadytail.cluster.wire;

import io.steadytail.cluster.wire.Control.AskLife;
import io.steadytail.cluster.wire.Control.Life;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** Which process answers as a member, at the address that the map gives it (R10). */
public enum Occupant {
  EXPECTED,
  ANOTHER,
  NOBODY;

  /**
   * It dials anew, since an open link may still lead to a replaced machine.
   *
   * @param life that of the expected process
   */
  public static void find(
      Loop loop,
      Network network,
      Member member,
      UUID cluster,
      long life,
      Duration patience,
      Consumer<Occupant> done) {
    new Survey<>(loop, network, new AskLife(null), Life.class)
        .ask(
            List.of(member.control()),
            patience,
            survey ->
                done.accept(
                    survey.answers().values().stream()
                        .filter(node -> cluster.equals(node.clusterId()))
                        .map(node -> node.life() == life ? EXPECTED : ANOTHER)
                        .findFirst()
                        .orElse(NOBODY)));
  }

  public static String objection(Member member) {
    return "another process already runs as " + member.name() + " at " + member.address();
  }
}
