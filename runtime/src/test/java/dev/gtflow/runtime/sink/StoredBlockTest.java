package dev.gtflow.runtime.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.read.SinkChunk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Decodes a stored block of each compression method. */
class StoredBlockTest {
  @ParameterizedTest
  @CsvSource({"block-2-nibble.bin, ''", "block-2-zstd.bin, 'a repeated description of the value '"})
  void decodesFixture(String fileName, String prefix) throws IOException {
    WireWriter expected = new WireWriter();
    new Random(1).longs(100).forEach(value -> expected.writeString(prefix + value));

    try (InputStream file = Block.class.getResourceAsStream("/stored-formats/" + fileName)) {
      assertThat(Block.decode(Bytes.wrap(file.readAllBytes())).toChunk().decode())
          .isEqualTo(new SinkChunk(7, 100, expected.toBytes()));
    }
  }
}
