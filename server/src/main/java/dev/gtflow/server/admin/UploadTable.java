package dev.gtflow.server.admin;

import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.admin.UploadChunk;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;

/** Assembles uploaded jars in memory, within a fixed budget. */
final class UploadTable {
  private static final class Upload {
    final byte[] content;
    int receivedBytes;

    Upload(int totalBytes) {
      content = new byte[totalBytes];
    }
  }

  private final ExpiringTable<Upload> uploads;

  UploadTable(EventLoop loop) {
    uploads = new ExpiringTable<>(loop);
  }

  UploadChunk.Receipt addChunk(UploadChunk chunk) {
    Upload upload =
        uploads.getOrCreate(chunk.operationId(), () -> createUpload(chunk.totalBytes()));
    int length = chunk.content().length();
    if (chunk.offset() == upload.receivedBytes) {
      if (length > upload.content.length - upload.receivedBytes) {
        throw new RequestException(
            AdminErrors.INVALID_REQUEST,
            "the upload exceeds its size of " + upload.content.length + " bytes");
      }
      chunk.content().asByteBuffer().get(upload.content, upload.receivedBytes, length);
      upload.receivedBytes += length;
    }
    return new UploadChunk.Receipt(upload.receivedBytes);
  }

  /** Returns a complete jar; otherwise fails transiently, which makes the client upload again. */
  Bytes getJar(long operationId) {
    return uploads
        .findValue(operationId)
        .filter(upload -> upload.receivedBytes == upload.content.length)
        .map(upload -> Bytes.wrap(upload.content))
        .orElseThrow(
            () -> Retries.createUnavailable("the jar's upload is incomplete or has expired"));
  }

  void removeJar(long operationId) {
    uploads.removeValue(operationId);
  }

  private Upload createUpload(int totalBytes) {
    if (totalBytes < 1 || totalBytes > UploadChunk.MAX_JAR_BYTES) {
      throw new RequestException(
          AdminErrors.INVALID_JOB,
          "the jar has " + totalBytes + " bytes; it must have 1 to " + UploadChunk.MAX_JAR_BYTES);
    }
    long usedBytes = uploads.streamValues().mapToLong(upload -> upload.content.length).sum();
    if (usedBytes + totalBytes > UploadChunk.MAX_JAR_BYTES) {
      throw Retries.createUnavailable("other uploads use this node's memory for jars");
    }
    return new Upload(totalBytes);
  }
}
