package dev.gtflow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;

class WriteBuffersTest {
  @Test
  void aBufferIsReusedOnlyAfterItsRelease() {
    ByteBuf first = WriteBuffers.acquireBuffer(4).writeInt(1);
    ByteBuf second = WriteBuffers.acquireBuffer(4).writeInt(2);
    assertThat(first.readInt()).isEqualTo(1);
    first.release();
    second.release();

    ByteBuf third = WriteBuffers.acquireBuffer(4);
    assertThat(third).isSameAs(first);
    assertThat(third.writerIndex()).isZero();
    third.release();
  }
}
