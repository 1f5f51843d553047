package dev.gtflow.runtime.checkpoint;

/** The names of checkpoint sections that both their owners and the restore must know. */
public final class SectionNames {
  public static final String KEYED_STATE = "chain";
  public static final String SOURCE_SAMPLE_PREFIX = "samples/";
  public static final String SINK_PREFIX = "sink/";
  public static final String INBOUND_CHANNEL_PREFIX = "in/";
  public static final String OUTBOUND_CHANNEL_PREFIX = "out/";

  private SectionNames() {}

  public static boolean isChannelSection(String name) {
    return name.startsWith(INBOUND_CHANNEL_PREFIX) || name.startsWith(OUTBOUND_CHANNEL_PREFIX);
  }
}
