package dev.gtflow.kafka;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** The versions that the port announces, and the encoding of its messages. */
final class Protocol {
  /** A partition takes two such reads, so a request may have thousands. */
  private static final int MAX_READ_COUNT = 16_384;

  private record Versions(int lowest, int highest) {}

  private static final Map<ApiKeys, Versions> VERSIONS =
      new EnumMap<>(
          Map.of(
              // Version 13 needs topic ids. librdkafka compresses only if version 0 is announced,
              // which Kafka 4 does too, and refuses likewise.
              ApiKeys.PRODUCE, new Versions(0, 12),
              ApiKeys.METADATA, new Versions(0, 12),
              ApiKeys.API_VERSIONS, new Versions(0, 4),
              ApiKeys.INIT_PRODUCER_ID, new Versions(0, 5),
              ApiKeys.SASL_HANDSHAKE, new Versions(0, 1),
              ApiKeys.SASL_AUTHENTICATE, new Versions(0, 2),
              // These get errors. librdkafka infers the batch format, zstd and LZ4 from the first
              // two, and a consumer that cannot list offsets would wait for ever.
              ApiKeys.FETCH, new Versions(4, 12),
              ApiKeys.FIND_COORDINATOR, new Versions(0, 4),
              ApiKeys.LIST_OFFSETS, new Versions(1, 7)));

  /** Every element of an array becomes an object many times its size, so this limits them. */
  private static final class LimitedReader extends ByteBufferAccessor {
    private int readCount;

    LimitedReader(ByteBuffer buffer) {
      super(buffer);
    }

    @Override
    public int readInt() {
      countRead();
      return super.readInt();
    }

    @Override
    public int readUnsignedVarint() {
      countRead();
      return super.readUnsignedVarint();
    }

    private void countRead() {
      if (++readCount > MAX_READ_COUNT) {
        throw new InvalidRequestException("the request has too many topics or partitions");
      }
    }
  }

  private Protocol() {}

  static boolean isAnnounced(RequestHeader header) {
    Versions versions = VERSIONS.get(header.apiKey());
    return versions != null
        && header.apiVersion() <= versions.highest()
        && header.isApiVersionSupported();
  }

  static ApiVersionsResponseData describeVersions(Errors error) {
    ApiVersionsResponseData response = new ApiVersionsResponseData().setErrorCode(error.code());
    VERSIONS.forEach(
        (api, versions) ->
            response
                .apiKeys()
                .add(
                    new ApiVersionsResponseData.ApiVersion()
                        .setApiKey(api.id)
                        .setMinVersion((short) versions.lowest())
                        .setMaxVersion((short) versions.highest())));
    return response;
  }

  static Readable createReader(ByteBuffer body) {
    return new LimitedReader(body);
  }

  static ByteBuffer encodeResponse(RequestHeader request, ApiMessage body, short version) {
    ResponseHeader header = request.toResponseHeader();
    return RequestUtils.serialize(header.data(), header.headerVersion(), body, version);
  }
}
