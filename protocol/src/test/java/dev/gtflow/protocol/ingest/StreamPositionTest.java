package dev.gtflow.protocol.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.wire.Bytes;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class StreamPositionTest {
  @Property
  void hashEqualsChecksumOfConcatenation(@ForAll byte[] first, @ForAll byte[] second) {
    CRC32C expected = new CRC32C();
    expected.update(first);
    expected.update(second);

    StreamPosition position =
        StreamPosition.START.advance(Bytes.wrap(first), 2).advance(Bytes.wrap(second), 3);

    assertThat(position).isEqualTo(new StreamPosition(5, (int) expected.getValue()));
  }
}
