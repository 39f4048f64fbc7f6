package io.steadytail.bench.echo;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.steadytail.transport.NettyLoop;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stands in for one node. */
@Command(name = "echo", description = "Answers load --via echo, to show a network's floor.")
public final class EchoCommand implements Callable<Integer> {
  @Option(names = "--host", description = "Where to listen (default: 127.0.0.1).")
  String host = "127.0.0.1";

  @Option(names = "--port", required = true)
  int port;

  @Option(names = "--seconds", description = "When to stop (default: when it is killed).")
  int seconds = Integer.MAX_VALUE;

  @Override
  public Integer call() throws InterruptedException {
    try (NettyLoop loop = new NettyLoop("echo", Throwable::printStackTrace)) {
      new ServerBootstrap()
          .group(loop.eventLoop())
          .channel(EpollServerSocketChannel.class)
          .childHandler(
              new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel accepted) {
                  accepted
                      .pipeline()
                      .addLast(
                          new EchoWire(loop, accepted) {
                            @Override
                            void onFrame(int replyBytes) {
                              send(replyBytes, 0);
                            }
                          });
                }
              })
          .bind(host, port)
          .sync();
      Thread.sleep(Duration.ofSeconds(seconds));
    }
    return 0;
  }
}
