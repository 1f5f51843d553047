package dev.gtflow.storage.coding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.wire.Bytes;
import org.junit.jupiter.api.Test;

class CodedEntryTest {
  @Test
  void shardsAreReusedOnlyForTheCodeThatMadeThem() {
    Bytes data = Bytes.encodeUtf8("entry ".repeat(20));
    ReedSolomon code = new ReedSolomon(3, 7);
    ReedSolomon laterCode = new ReedSolomon(2, 7);

    CodedEntry entry = CodedEntry.encode(data, code);

    assertThat(entry.toShards(code)).isEqualTo(code.encodeEntry(data));
    assertThat(entry.toShards(code)).isSameAs(entry.toShards(code));
    assertThat(entry.toShards(laterCode)).isEqualTo(laterCode.encodeEntry(data));
  }
}
