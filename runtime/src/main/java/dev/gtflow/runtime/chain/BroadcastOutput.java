package dev.gtflow.runtime.chain;

/** Writes each record to every receiver of a channel. */
record BroadcastOutput(ChainOutput channel, Receivers receivers) implements ChainOutput {
  @Override
  public void write(int index, byte[] array, int offset, int length) {
    for (int receiver = 0; receiver < receivers.getCount(); receiver++) {
      channel.write(receiver, array, offset, length);
    }
  }

  @Override
  public boolean hasCapacity() {
    return channel.hasCapacity();
  }
}
