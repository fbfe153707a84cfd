package dev.shunt.console.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;

/**
 * Reads nothing from a client that does not take what was sent to it. TLS answers some records by itself, and those answers
 * would otherwise queue without a limit. It goes first in the pipeline, as decoders ask for more bytes even when automatic
 * reading is off.
 */
final class ReadWhileWritable extends ChannelDuplexHandler {
    @Override
    public void read(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            context.read();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable());
        context.fireChannelWritabilityChanged();
    }
}
