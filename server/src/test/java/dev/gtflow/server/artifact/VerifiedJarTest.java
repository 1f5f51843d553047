package dev.gtflow.server.artifact;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.junit.jupiter.api.Test;

class VerifiedJarTest {
  @Test
  void takesTheLastOfEqualNames() throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (ZipArchiveOutputStream output = new ZipArchiveOutputStream(content)) {
      for (int value = 1; value <= 2; value++) {
        output.putArchiveEntry(new ZipArchiveEntry("resource"));
        output.write(value);
        output.closeArchiveEntry();
      }
    }
    VerifiedJar jar = new VerifiedJar(content.toByteArray());

    assertThat(jar.readEntry(jar.findEntry("resource").orElseThrow())).containsExactly(2);
  }
}
