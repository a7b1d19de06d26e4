package dev.marisol.proxy;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpObject;

/** Writes the messages of one HTTP/1.1 connection. */
final class Http1Writer {
  private final Channel channel;
  private final ProxyLoop.DeferredFlush flush;

  Http1Writer(Channel channel, ProxyLoop loop) {
    this.channel = channel;
    flush = loop.new DeferredFlush(channel);
  }

  void writePart(HttpObject part) {
    channel.write(part, channel.voidPromise());
    flush.request();
  }
}
