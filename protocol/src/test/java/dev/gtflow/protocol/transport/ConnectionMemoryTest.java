package dev.gtflow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.wire.Bytes;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionMemoryTest {
  private static final int MIB = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(100 * MIB);
  private final ConnectionMemory memory = new ConnectionMemory(budget.createShare());
  private final List<String> evicted = new ArrayList<>();

  private ConnectionMemory.Account openAccount(String name, boolean isClient, int mebibytes) {
    ConnectionMemory.Account account = memory.openAccount(isClient, () -> evicted.add(name));
    account.setHeldBytes((long) mebibytes * MIB);
    return account;
  }

  @Test
  void evictsTheClientThatHasMadeNoProgressForLongest() {
    openAccount("node", /* isClient= */ false, 10);
    ConnectionMemory.Account active = openAccount("active", /* isClient= */ true, 15);
    openAccount("stalled", /* isClient= */ true, 15);
    active.setHeldBytes(14 * MIB);
    assertThat(evicted).isEmpty();

    openAccount("new", /* isClient= */ true, 15);

    assertThat(evicted).containsExactly("stalled");
    assertThat(budget.getUsedBytes()).isEqualTo(39L * MIB);
  }

  @Test
  void headersOfLargeFramesHoldOneChunkEachBeyondTheSharedAllowance() {
    long connectionCount = 1000;
    Bytes header = FrameQueue.createHeader(List.of(Bytes.wrap(new byte[MIB])));
    for (long index = 0; index < connectionCount; index++) {
      FrameDecoder decoder = new FrameDecoder(memory::getPreallocationBytes);
      decoder.decodeFrame(Unpooled.wrappedBuffer(header.toArray()), Network.MAX_FRAME_BYTES);
      openAccount("client", /* isClient= */ true, 0).setHeldBytes(decoder.getAllocatedBytes());
    }

    assertThat(budget.getUsedBytes())
        .isLessThan(8L * MIB + connectionCount * FrameDecoder.CHUNK_BYTES);
    assertThat(evicted).isEmpty();
  }
}
