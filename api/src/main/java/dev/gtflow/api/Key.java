package dev.gtflow.api;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.KeySpec;

/**
 * A named key by which records are partitioned and ordered. Channel types compare keys by name, so
 * one name must mean one thing throughout a job: a stage must not change a record's value for it.
 */
public record Key<K>(String name, Codec<K> codec) {
  public static Key<Text> ofText(String name) {
    return new Key<>(name, Codecs.TEXT);
  }

  public static Key<String> ofString(String name) {
    return new Key<>(name, Codecs.STRING);
  }

  KeySpec toSpec() {
    return new KeySpec(name, codec.getSchema());
  }
}
