package dev.gtflow.runtime.chain;

/** Writes each record to every receiver of a channel. */
record BroadcastOutput(ChainOutput channel, int receiverCount) implements ChainOutput {
  @Override
  public void write(int partition, byte[] array, int offset, int length) {
    for (int receiver = 0; receiver < receiverCount; receiver++) {
      channel.write(receiver, array, offset, length);
    }
  }

  @Override
  public boolean hasCapacity() {
    return channel.hasCapacity();
  }
}
