package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Connection} whose cost grows with its bytes: reads, writes, TLS and framing.
 * It runs on its present {@link SocketLoop}, which is the main loop during the handshake.
 */
final class FrameSocket extends ChannelInboundHandlerAdapter {
  /** A system call costs about as much as transferring this many bytes. */
  static final int BYTES_PER_CALL = 16 << 10;

  private final SocketNetwork network;
  private final Connection connection;
  private final Channel channel;
  private final FrameDecoder decoder;
  private final AtomicLong workBytes = new AtomicLong();
  private SocketLoop loop;
  private int maxFrameBytes;
  private ConnectionMemory.@Nullable Account memoryAccount;
  private @Nullable TlsRecordFramer tlsFramer;
  private boolean isThrottled;
  private boolean hasNewInput;
  private boolean isClosed;

  FrameSocket(SocketNetwork network, Connection connection, Channel channel, SocketLoop loop) {
    this.network = network;
    this.connection = connection;
    this.channel = channel;
    this.loop = loop;
    decoder = new FrameDecoder(network.getMemory()::getPreallocationBytes);
  }

  /** Sets the limit of a handshake step. */
  void setMaxFrameBytes(int byteCount) {
    maxFrameBytes = byteCount;
  }

  /** Makes reads wait for their turn among those of other clients. */
  void enableThrottle() {
    isThrottled = true;
  }

  /** Called when the handshake has succeeded. */
  void establish(ConnectionMemory.Account account) {
    memoryAccount = account;
    maxFrameBytes = Network.MAX_FRAME_BYTES;
    tlsFramer = channel.pipeline().get(TlsRecordFramer.class);
    if (!hasChecksums()) {
      decoder.disableChecksums();
    }
  }

  /** Returns a measure of the CPU time since the previous call. Any thread may call it. */
  long takeWorkBytes() {
    return workBytes.getAndSet(0);
  }

  /** Writes as much of {@code queue} as the socket accepts. */
  void writeFrames(FrameQueue queue) {
    while (channel.isWritable()) {
      int length = (int) queue.reserveBytes(Sockets.TRANSFER_BYTES);
      if (length == 0) {
        break;
      }
      network.countWrite(length);
      workBytes.addAndGet(length + BYTES_PER_CALL);
      ByteBuf buffer = WriteBuffers.acquireBuffer(length);
      queue.drainTo(buffer, length, hasChecksums());
      if (length == Sockets.TRANSFER_BYTES) {
        CoalescingIoHandler.expectReply();
      }
      // BoringSSL reports a corrupt inbound record by failing the next write.
      channel.writeAndFlush(buffer).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }
    updateMemoryAccount();
    if (!loop.isMainLoop()) {
      network.accountQueues();
    }
  }

  /** Runs {@code onMoved} on the main loop, which must not use this socket until then. */
  void moveTo(SocketLoop target, Runnable onMoved) {
    channel.deregister().addListener(deregistered -> registerWith(target, onMoved));
  }

  void close() {
    isClosed = true;
    decoder.dropPartialFrame();
    updateMemoryAccount();
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    connection.startHandshake();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    hasNewInput = true;
    network.countReceivedBytes(input.readableBytes());
    workBytes.addAndGet(input.readableBytes());
    if (input.readableBytes() == Sockets.TRANSFER_BYTES) {
      CoalescingIoHandler.expectReply();
    }
    try {
      while (input.isReadable() && !isClosed) {
        readFrame(input);
      }
    } catch (RuntimeException | Error e) {
      network.halt(e);
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    boolean hasPartialRecord = tlsFramer != null && tlsFramer.hasPartialRecord();
    if (hasNewInput || hasPartialRecord) {
      boolean isWithinFrame = hasPartialRecord || decoder.getAllocatedBytes() > 0;
      loop.runOnMainLoop(() -> connection.handleReadEnd(isWithinFrame), 0);
    }
    if (hasNewInput) {
      network.countRead();
      workBytes.addAndGet(BYTES_PER_CALL);
    }
    hasNewInput = false;
    if (isThrottled) {
      loop.getClientThrottle().recordRead(channel);
    }
    updateMemoryAccount();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      updateMemoryAccount();
      loop.runOnMainLoop(connection::scheduleFlush, 0);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    loop.runOnMainLoop(connection::handleEndOfInput, 0);
    close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    loop.runOnMainLoop(() -> connection.handleFailure(failure), 0);
    close();
  }

  /** TLS authenticates every record, which detects all that a checksum would. */
  private boolean hasChecksums() {
    return tlsFramer == null;
  }

  private void readFrame(ByteBuf input) {
    Bytes frame;
    try {
      frame = decoder.decodeFrame(input, maxFrameBytes);
    } catch (MalformedDataException e) {
      loop.runOnMainLoop(() -> connection.handleFailure(e), 0);
      close();
      return;
    }
    loop.runOnMainLoop(() -> connection.handleInput(frame), frame == null ? 0 : frame.length());
  }

  private void registerWith(SocketLoop target, Runnable onMoved) {
    if (!channel.isOpen()) {
      // The pipeline is gone, and will report nothing more.
      loop.runOnMainLoop(connection::handleEndOfInput, 0);
      loop.runOnMainLoop(onMoved, 0);
      return;
    }
    // These frames must reach the main loop before any that the target reads.
    loop.submitBatch();
    loop = target;
    target
        .registerChannel(channel)
        .addListener(
            registered -> {
              // It fails only while the process shuts down, and then closes the channel.
              if (registered.isSuccess()) {
                // The new loop has not been told that earlier output waits for the socket.
                channel.flush();
                target.runOnMainLoop(onMoved, 0);
              }
            });
  }

  private void updateMemoryAccount() {
    if (memoryAccount != null) {
      int outputBytes = channel.isWritable() ? 0 : Sockets.TRANSFER_BYTES;
      int recordBytes = tlsFramer == null ? 0 : tlsFramer.getAllocatedBytes();
      memoryAccount.setHeldBytes(
          isClosed ? 0 : recordBytes + decoder.getAllocatedBytes() + outputBytes);
    }
  }
}
