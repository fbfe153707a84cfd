package dev.shunt.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes that pass through the sockets to one peer. What still waits in a {@link SendQueue} has not passed. */
@ChannelHandler.Sharable
final class ByteCounter extends ChannelDuplexHandler {
    private final AtomicLong sent = new AtomicLong();
    private final AtomicLong received = new AtomicLong();

    /** Does nothing if it counts for that socket already. */
    void watch(Channel channel) {
        if (channel.pipeline().get(ByteCounter.class) == null) {
            channel.pipeline().addFirst(this);
        }
    }

    Traffic total() {
        return new Traffic(sent.get(), received.get());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        received.addAndGet(((ByteBuf) bytes).readableBytes());
        super.channelRead(context, bytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise written) throws Exception {
        sent.addAndGet(((ByteBuf) bytes).readableBytes());
        super.write(context, bytes, written);
    }
}
