package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.steadytail.transport.Headcount.Kind;
import io.steadytail.transport.Strangers.Stage;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who gives way to whom among 64 places: 56 for clients, 60 for staff, and 2 in reserve. */
class HeadcountRulesTest {
  private static final String FLOODER = "192.0.2.1";

  private final Headcount headcount = new Headcount(64);

  @Test
  void theLinksThatANodeDialsTakePlacesToo() {
    List<Channel> links = dial(20);
    assertThat(fill(Kind.CLIENT)).hasSize(36);

    links.forEach(Sockets::cut);
    assertThat(fill(Kind.CLIENT)).hasSize(20);
  }

  @Test
  void theNewestClientsGiveWayWhenStaffNeedMoreThanWasKept() {
    List<Channel> clients = fill(Kind.CLIENT);
    for (int i = 0; i < 10; i++) {
      assertThat(headcount.admit(arrive(FLOODER), Kind.STAFF)).isTrue();
    }
    dial(10);

    assertThat(clients.subList(0, 40)).allMatch(Channel::isOpen);
    assertThat(clients.subList(40, 56)).noneMatch(Channel::isOpen);
  }

  @Test
  void anOperatorGetsInThoughTheClustersOwnLinksTakeEverything() {
    assertThat(fill(Kind.STAFF)).hasSize(60);
    dial(30);

    assertThat(fill(Kind.CONTROL)).hasSize(2).allMatch(Channel::isOpen);
  }

  @Test
  void aFloodNeverPushesOutAnotherAddresssSignIn() {
    Channel honest = arrive("192.0.2.2");
    for (int i = 0; i < 1000; i++) {
      headcount.advance(arrive(FLOODER), Stage.values()[i % 3]);
      arrive("2001:db8:0:" + i + "::1");
    }

    assertThat(headcount.connections()).isEqualTo(64);
    assertThat(headcount.admit(honest, Kind.CLIENT)).isTrue();
  }

  @Test
  void aFloodNeverPushesOutItsOwnAddresssSignInThatHasComeFurther() {
    Channel honest = arrive(FLOODER);
    headcount.advance(honest, Stage.ENCRYPTED);
    for (int i = 0; i < 1000; i++) {
      headcount.advance(arrive(FLOODER), Stage.values()[i % 2]);
    }

    assertThat(headcount.admit(honest, Kind.CLIENT)).isTrue();
  }

  private List<Channel> fill(Kind kind) {
    List<Channel> admitted = new ArrayList<>();
    for (Channel next = arrive(FLOODER); headcount.admit(next, kind); next = arrive(FLOODER)) {
      admitted.add(next);
    }
    return admitted;
  }

  private List<Channel> dial(int count) {
    List<Channel> links = new ArrayList<>();
    while (links.size() < count) {
      links.add(new EmbeddedChannel());
      headcount.dial(links.getLast());
    }
    return links;
  }

  private Channel arrive(String from) {
    var address = new InetSocketAddress(InetAddress.ofLiteral(from), 1);
    var channel =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return address;
          }
        };
    headcount.arrive(channel);
    return channel;
  }
}
