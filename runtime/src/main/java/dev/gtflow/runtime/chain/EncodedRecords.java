package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.OrderOrigins;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.channel.RecordInspector;
import java.util.Objects;

/** Inspects the encoded records of one channel. Of the job's code, it runs only a key selector. */
public final class EncodedRecords implements RecordInspector {
  private final Channel channel;
  private final boolean carriesOrigin;
  private final boolean carriesHash;
  private final Codec<Object> codec;
  private final StageCode receiverCode;
  private final Decoder decoder = new Decoder();
  private final Encoder keyEncoder = new Encoder();

  public EncodedRecords(ExecutionPlan plan, int channelId, LoadedJob job) {
    channel = plan.graph().channels().get(channelId);
    carriesOrigin = OrderOrigins.carriesOrigin(plan, channel);
    carriesHash = OrderOrigins.carriesHash(plan, channel);
    codec = job.getCode(channel.fromStage()).outputCodecs().get(channel.outputIndex());
    receiverCode = job.getCode(channel.toStage());
  }

  @Override
  public boolean isMark(Bytes record) {
    return channel.type().isComplete() && MarkCodec.readEventTime(record, carriesOrigin).isEmpty();
  }

  @Override
  public int computeRoutingHash(Bytes bytes) {
    if (carriesHash) {
      return (int) decoder.reset(bytes.array(), bytes.offset(), bytes.length()).readUnsigned();
    }
    try {
      Object record =
          codec.readRecord(decoder.reset(bytes.array(), bytes.offset(), bytes.length()));
      Text key =
          KeyEncoding.encodeKey(
              receiverCode.keySelectors().get(channel.inputIndex()).apply(record),
              Objects.requireNonNull(receiverCode.keyCodec()),
              keyEncoder);
      return KeyEncoding.computeRoutingHash(key);
    } catch (Exception e) {
      // Any receiver fails on this record in the same way, so it may go to any.
      return 0;
    }
  }
}
