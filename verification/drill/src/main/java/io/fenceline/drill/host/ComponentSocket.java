package io.fenceline.drill.host;

import io.fenceline.drill.component.Message;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;

/** The hub's end of the socket to one start of a component. */
record ComponentSocket(Channel channel, int number) {
  /** What is at the hub's end. */
  interface End {
    void receive(Message message);

    void closed();
  }

  /** Queues a message for the next {@link #flush}. */
  ChannelFuture write(Message message) {
    return channel.write(Unpooled.wrappedBuffer(message.toBytes()));
  }

  void flush() {
    channel.flush();
  }

  ChannelFuture send(Message message) {
    ChannelFuture sent = write(message);
    flush();
    return sent;
  }
}
