package dev.gtflow.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FramingTest {
  private static final int MAX_FRAME_BYTES = 32 << 10;

  @Property(tries = 200)
  void decodesFramesHoweverTheStreamIsSplit(@ForAll long seed) {
    Random random = new Random(seed);
    List<Bytes> expected = createFrames(random);
    FrameQueue queue = new FrameQueue();
    expected.forEach(
        frame -> queue.add(List.of(frame.slice(0, 1), frame.slice(1, frame.length() - 1)), false));
    FrameDecoder decoder = new FrameDecoder(() -> MAX_FRAME_BYTES);
    List<Bytes> decoded = new ArrayList<>();
    while (queue.getByteCount() > 0) {
      decodeAll(
          decoder,
          drain(queue, (int) Math.min(queue.getByteCount(), random.nextInt(1, 300))),
          decoded);
    }
    assertThat(decoded).isEqualTo(expected);
  }

  @Property(tries = 2000)
  void neverDeliversACorruptedFrame(@ForAll long seed) {
    Random random = new Random(seed);
    List<Bytes> frames = createFrames(random);
    FrameQueue queue = new FrameQueue();
    frames.forEach(frame -> queue.add(List.of(frame), false));
    ByteBuf stream = drain(queue, (int) queue.getByteCount());
    int position = random.nextInt(stream.readableBytes());
    stream.setByte(position, stream.getByte(position) ^ random.nextInt(1, 256));
    List<Bytes> decoded = new ArrayList<>();
    try {
      decodeAll(new FrameDecoder(() -> MAX_FRAME_BYTES), stream, decoded);
    } catch (MalformedDataException e) {
      assertThat(e).hasMessageContaining("frame");
    }
    assertThat(decoded).hasSizeLessThan(frames.size()).isEqualTo(frames.subList(0, decoded.size()));
  }

  @Property(tries = 50)
  void decodesFramesThatAreNotPreallocated(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] content =
        new byte[random.nextInt(1, 4) * FrameDecoder.CHUNK_BYTES + random.nextInt(-1, 2)];
    random.nextBytes(content);
    List<Bytes> expected = List.of(Bytes.wrap(content), Bytes.wrap(content));
    FrameQueue queue = new FrameQueue();
    expected.forEach(frame -> queue.add(List.of(frame), false));
    FrameDecoder decoder = new FrameDecoder(() -> 0);
    List<Bytes> decoded = new ArrayList<>();
    while (queue.getByteCount() > 0) {
      decodeAll(decoder, drain(queue, (int) Math.min(queue.getByteCount(), 1000)), decoded);
    }
    assertThat(decoded).isEqualTo(expected);
  }

  @Test
  void anUrgentFrameOvertakesAtTheNextBoundary() {
    FrameQueue queue = new FrameQueue();
    queue.add(List.of(Bytes.encodeUtf8("started")), false);
    queue.add(List.of(Bytes.encodeUtf8("queued")), false);
    ByteBuf stream = drain(queue, 10);
    queue.add(List.of(Bytes.encodeUtf8("urgent")), true);
    queue.drainTo(
        stream, (int) queue.reserveBytes((int) queue.getByteCount()), /* hasChecksums= */ true);
    List<Bytes> decoded = new ArrayList<>();
    decodeAll(new FrameDecoder(() -> MAX_FRAME_BYTES), stream, decoded);
    assertThat(decoded).map(Bytes::decodeUtf8).containsExactly("started", "urgent", "queued");
  }

  private static List<Bytes> createFrames(Random random) {
    return Stream.generate(
            () -> {
              byte[] content = new byte[random.nextInt(1, 200)];
              random.nextBytes(content);
              return Bytes.wrap(content);
            })
        .limit(random.nextInt(1, 10))
        .toList();
  }

  private static ByteBuf drain(FrameQueue queue, int length) {
    ByteBuf stream = Unpooled.buffer();
    queue.drainTo(stream, (int) queue.reserveBytes(length), /* hasChecksums= */ true);
    return stream;
  }

  private static void decodeAll(FrameDecoder decoder, ByteBuf input, List<Bytes> decoded) {
    while (input.isReadable()) {
      Optional.ofNullable(decoder.decodeFrame(input, MAX_FRAME_BYTES)).ifPresent(decoded::add);
    }
  }
}
