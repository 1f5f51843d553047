package dev.gtflow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TlsRecordFramerTest {
  @Property(tries = 200)
  void passesOnlyWholeRecordsAndKeepsNoReadBuffer(@ForAll long seed) {
    Random random = new Random(seed);
    ByteBuf stream = Unpooled.buffer();
    Set<Integer> endOffsets = new HashSet<>();
    for (int count = 0; count < 10; count++) {
      byte[] content = new byte[random.nextInt(1 << random.nextInt(15))];
      random.nextBytes(content);
      stream.writeByte(23).writeShort(0x0303).writeShort(content.length).writeBytes(content);
      endOffsets.add(stream.writerIndex());
    }
    byte[] expected = ByteBufUtil.getBytes(stream);
    EmbeddedChannel channel = new EmbeddedChannel(new TlsRecordFramer());
    ByteBuf actual = Unpooled.buffer();

    while (stream.isReadable()) {
      int length = Math.min(stream.readableBytes(), 1 + random.nextInt(1 << random.nextInt(15)));
      ByteBuf readBuffer = stream.readBytes(length);
      channel.writeInbound(readBuffer);
      for (ByteBuf records; (records = channel.readInbound()) != null; records.release()) {
        assertThat(actual.writeBytes(records).writerIndex()).isIn(endOffsets);
      }
      assertThat(readBuffer.refCnt()).isZero();
    }

    assertThat(ByteBufUtil.getBytes(actual)).isEqualTo(expected);
  }
}
